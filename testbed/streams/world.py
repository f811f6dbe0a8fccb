"""A group of real machines in simulated time, and all that its operator and fate can do to it.

Members are given by label. Where a method takes several, a string stands for labels of one letter.
"""

from itertools import pairwise, product
from math import inf
from random import Random
from string import ascii_lowercase

from rbfoundry.controller.certificates.certificate import DEFAULT_SHARE
from rbfoundry.controller.config import Limits
from testbed.certificates import Operator, unproven
from testbed.streams.designs import design
from testbed.streams.device import TAG, Device, Files
from testbed.streams.judge import judge
from testbed.streams.judge.bounds import judge_folder
from testbed.streams.judge.record import MISSED, NEW, Record, Terms
from testbed.streams.liar import Liar
from testbed.streams.network import Network
from testbed.streams.programs import Reader
from testbed.streams.resting import rest
from testbed.streams.signing import real_keys
from testbed.streams.tap import Tap
from testbed.streams.timeline import Timeline


class _Operator(Operator):
    """Names its members' keys by label."""

    roster = ()

    def keys(self, member):
        return real_keys(next(label for label in self.roster if label[0] == member))


class World:
    def __init__(self, seed=0, share=DEFAULT_SHARE, limits=None, transcript=None, shows_frames=False):
        self.random, self.machine_random = Random(seed), Random(f"machines {seed}")
        self.limits = limits or Limits()
        self.timeline = Timeline(transcript)
        self.note = self.timeline.note
        self.record = Record(share, is_roomy=self.limits.history_bytes >= Limits().history_bytes)
        self.tap = Tap(self, shows_frames)
        self.network = Network(self.timeline, self.random, self.tap)
        self.operator = _Operator(share=share)
        self.devices, self.twins = {}, {}  # by label
        self.labels = {}  # by public key
        self.saved = {}  # by the tag of a payload: the labels of the members whose disks have had it
        self.design = self.files = None  # of the newest certificate
        self.roster = ()
        self.bundles = {}  # by the number of their certificate
        self.dead = set()  # for good
        self.unrecovered = set()  # those that count as faults, until health shows them as `up`
        self.unnoticed = set()  # those of them that need all members to be `up`: old images and second copies
        self.closed, self.drained = 1, ()  # the first open epoch and its proof, as of the last rest
        self.gives_first_start, self.shuffles_plans = True, False
        self.pins_bundles = True  # If certificates name no bundle, each member must be given the files.
        self.on_install = lambda label: None
        self._payloads = 0

    @classmethod
    def running(cls, name, *, liars="", source=None, first_start=True, **settings):
        """A group of members a, b and so on, that has just come to rest."""
        world = cls(**settings)
        world.gives_first_start = first_start
        world.certify(ascii_lowercase[: design(name).n], name, source=source)
        for label in liars:
            world.corrupt(label)
        world.rest()
        return world

    def __getitem__(self, label):
        return self.devices[label]

    @property
    def now(self):
        return self.timeline.now

    @property
    def liars(self):
        return [device for device in self.devices.values() if device.is_lying]

    def correct(self, labels=None):
        """Those of the labels, or else of the newest roster, that neither lie nor are dead."""
        labels = self.roster if labels is None else labels
        return [label for label in labels if label not in self.dead and not self[label].is_lying]

    def run(self, seconds):
        self.timeline.run(seconds)

    def disturb(self):
        """A fault or a change begins, so `missed` may have a reason from now on."""
        if self.record.peace:
            self.record.peace[-1][1] = min(self.record.peace[-1][1], self.now)

    # The operator.

    def certify(self, roster, name=None, *, gone=(), force=False, source=None, prefixes=None):
        """Sign the next certificate, and set up the devices of its new keys. Nobody else has it yet."""
        self.disturb()
        if name:
            self.design = design(name)._replace(**{"sources": (source,)} if source else {})
        self.operator.roster = self.roster = roster = tuple(roster)
        names, network, faults = [label[0] for label in roster], self.design.network, self.design.faults
        plans = self.design.plans or [self._plan(name, names) for name in names if self.shuffles_plans]
        bundle = unproven(plans[0][1] if plans else self.design.sources[0], len(roster), faults, plans)
        keys = tuple(sorted(real_keys(label).public for label in gone))
        pinned = bundle if self.pins_bundles or network else None
        fields = {"network": network, "prefixes": prefixes, "gone": keys, "force": force}
        certificate = self.operator.certify(names, faults, pinned, **fields)
        number = certificate.number
        self.files = Files(self.operator.chain, bundle, self.drained, number if force else self.closed)
        self.bundles[number], self.network.lacking = bundle, self.design.lacking_links()
        self.network.has_relays = bool(network)
        all_gone = frozenset(gone) | (self.record.newest.gone if number > 1 else frozenset())
        self.record.certificates[number] = Terms(
            number, self.now, self.design.faults_of(roster), all_gone, force
        )
        remarks = f"{', without ' + ' '.join(gone) if gone else ''}{', by force' * force}"
        self.note(f"certificate {number}: {' '.join(roster)} under {' or '.join(faults)}{remarks}")
        for label in roster:
            if label not in self.devices:
                self._install(label)

    def _plan(self, origin, names):
        others = [name for name in names if name != origin]
        return (origin, *self.random.sample(others, len(others))), self.random.choice(self.design.sources)

    def _install(self, label):
        """A new key of an old name has none of that name's past, unless it is given the folder."""
        if any(other[0] == label[0] for other in self.devices):
            self.unrecovered.add(label)
            self.record.forgetting.append((label, self.now))
        self.devices[label] = device = Device(self, label, self.files)
        self.labels[device.key.public] = label
        self.on_install(label)

    def change(self, roster=None, name=None, *, via=None, folders=(), **terms):
        """Sign a certificate, give it to some members, and start the new ones.

        `folders` has pairs of a new key and the old one whose folder it takes.
        """
        known = set(self.devices)
        self.certify(roster or self.roster, name, **terms)
        for label, earlier in folders:
            self.pass_folder(earlier, label)
        running = [label for label in self.correct() if self[label].is_running]
        self.give_files(running[:1] if via is None else via)
        self.start(label for label in self.roster if label not in known)

    def renew(self, labels, **terms):
        """These members restart on their folders with new keys, in one certificate."""
        keys = {label: f"{label[0]}{int(label[1:] or 1) + 1}" for label in labels}
        self.crash(labels)
        roster = [keys.get(label, label) for label in self.roster]
        self.change(roster, gone=list(keys), folders=[(new, old) for old, new in keys.items()], **terms)

    def pass_folder(self, earlier, label):
        """A renewal: the device restarts with its new key, and its programs go on."""
        old, new = self[earlier], self[label]
        self.note(f"{label} takes the folder of {earlier}")
        self.dead.add(earlier)
        new.store, new.fingerprint, new.folder = old.store.copy(), old.fingerprint, old.folder
        new.next_start, new.readers, old.readers = old.next_start, old.readers, []
        if earlier in self.unnoticed:
            self.unnoticed.add(label)
        if earlier not in self.unrecovered:
            self.unrecovered.discard(label)
            self.record.forgetting = [each for each in self.record.forgetting if each[0] != label]

    def give_files(self, labels):
        for label in labels:
            self[label].give_files(self.files)

    def add_reader(self, label, name=None):
        self[label].readers.append(reader := Reader(self, name))
        if self[label].is_running:
            reader.read(self[label])
        return reader

    # Processes and folders.

    def start(self, labels):
        self.disturb()
        for device in [self[label] for label in labels]:
            device.start(first_start=device.next_start == NEW and self.gives_first_start)
            device.read()

    def crash(self, labels):
        self.disturb()
        for label in labels:
            if self[label].is_running:
                self[label].crash()

    def restart(self, labels):
        self.crash(labels)
        self.start(labels)

    def kill(self, labels):
        """They never come back."""
        self.crash(labels)
        self.dead.update(labels)
        for label in labels:
            self.note(f"{label} is dead")
            self.end_twin(label)

    def restore(self, label, backup=None, *, is_copy=False, old_files=False):
        """Restart the member on the backup, or on an empty folder."""
        self.crash([label])
        self.note(f"{label}'s folder is " + (f"put back to {backup.at:.3f}" if backup else "lost"))
        if old_files:
            self[label].files = backup.files
        self[label].put_folder(backup, is_copy)
        self._count_as_forgetful(label, is_noticed=is_copy or not backup)
        self.start([label])

    def start_twin(self, label, backup=None, *, is_copy=False):
        """A second device runs under the member's key, on the backup or on an empty folder."""
        self.disturb()
        self.twins[label] = twin = Device(self, label, self[label].files, "'")
        twin.put_folder(backup, is_copy)
        self.record.twins.add(label)
        self._count_as_forgetful(label, is_noticed=False)
        twin.start()
        return twin

    def end_twin(self, label, keeps_it=False):
        if twin := self.twins.pop(label, None):
            if keeps_it:
                self.devices[label], twin = twin, self[label]
            if twin.is_running:
                twin.crash()

    def _count_as_forgetful(self, label, is_noticed):
        self.unrecovered.add(label)
        if is_noticed and label not in self.twins:
            self.unnoticed.discard(label)
        else:
            self.unnoticed.add(label)
        self.record.forgetting.append((label, self.now))

    def note_recoveries(self):
        """A lost folder is a fault until its member's health says `up`, and not a moment longer."""
        for label in self.correct():
            if label in self.unrecovered and label not in self.twins and self[label].is_running:
                health = self[label].health()
                names = health.states if label in self.unnoticed else label[0]
                if health.epoch == self.record.newest.number and all(health.states[n] == "up" for n in names):
                    self.note(f"{label} is up")
                    self.unrecovered.discard(label)
                    self[label].folder.is_blank = False

    def corrupt(self, label):
        """The member turns Byzantine with all that its folder has, or its key is stolen after it has left."""
        self.crash([label])
        self.end_twin(label)
        self.note(f"{label} begins to lie")
        self.record.liars[label] = self.now
        self.unrecovered.discard(label)
        self.dead.discard(label)
        self.devices[label] = liar = Liar(self[label])
        liar.start(first_start=liar.next_start == NEW)
        return liar

    # Broadcasts.

    def payload(self, kind="p", size=0):
        self._payloads += 1
        return f"<{kind}{self._payloads}>".encode().ljust(size, b".")

    def send(self, origin, size=0, *, urgent=False, lifetime=None, confirm=False, wait=0):
        """`origin` is a label or a device. Returns the `Call`, after `wait` seconds."""
        device = self.devices.get(origin, origin)
        payload = self.payload(size=size)
        self.note(f"{device} is given {TAG.match(payload)[0].decode()}, {size} bytes{', urgent' * urgent}")
        call = device.writer.send(payload, urgent, lifetime, confirm)
        device.wake()
        if wait:
            self.run(wait)
        return call

    def holders(self, payload):
        return frozenset(self.saved.get(TAG.match(payload)[0], ()))

    def who_has(self, payload):
        """The names of the correct members whose present folders have handed the payload over."""
        devices = (device for device in self.devices.values() if not device.is_lying)
        names = {each.name for each in devices if any(event.payload == payload for event in each.folder.log)}
        return "".join(sorted(names))

    def missed(self, label):
        return [event for event in self[label].folder.log if event.kind == MISSED]

    # Links.

    def cut(self, some, others=None):
        """Each of `some` loses its link to each of `others`, or else to all the rest. Both may be devices."""
        self.disturb()
        some = [self.devices.get(each, each) for each in some]
        everyone = [*self.devices.values(), *self.twins.values()]
        rest = [device for device in everyone if device not in some]
        others = rest if others is None else [self.devices.get(each, each) for each in others]
        self.note(f"{' '.join(map(str, some))} cut off from {' '.join(map(str, others))}")
        self.network.cut(pair for pair in product(some, others) if pair[0] is not pair[1])

    def split(self, *sides):
        """Only names that share a side can connect, until the next call. Sides may overlap."""
        self.disturb()
        self.note(f"the network splits into {' | '.join(sides)}")
        self.network.split(sides)

    def drop(self, condition):
        """Lose each message for which `condition(sender, receiver, message)` holds, until the next call.

        The ends are given by name. A connection that has lost something is made again when the loss ends.
        """
        self.disturb()
        self.network.reset(lambda pipe: pipe.lost)
        self.network.drop = condition

    def slow_down(self, senders, receivers, bytes_per_second):
        """A slow link is no fault, unless it is too slow to count as progress."""
        links = {(self[sender], self[receiver]) for sender, receiver in product(senders, receivers)}
        relayed = {pipe.receiver.label for pipe in self.network.pipes() if links & {*pairwise(pipe.path)}}
        self.record.slow += [[label, self.now, inf] for label in sorted({*receivers, *relayed})]
        if bytes_per_second < self.limits.progress_bytes:
            self.disturb()
        self.note(f"links from {' '.join(senders)} to {' '.join(receivers)} carry {bytes_per_second} B/s")
        for sender, receiver in product(senders, receivers):
            self.network.route(self[sender], self[receiver]).bytes_per_second = bytes_per_second

    def stall(self, senders, receivers):
        self.disturb()
        self.note(f"links from {' '.join(senders)} to {' '.join(receivers)} stall")
        for sender, receiver in product(senders, receivers):
            self.network.route(self[sender], self[receiver]).stalled = True

    def mend(self):
        self.note("the network is mended")
        self.network.mend()
        for span in self.record.slow:
            span[2] = min(span[2], self.now)

    # Judging.

    def allows(self, *, liars=(), down=(), forgetful=(), since=inf):
        """Whether every open epoch's model allows these faults, beside those that there are.

        A closed epoch still counts for a member that does not know it to be closed, or will not once its
        folder and files go back to `since`. Only members that lie or have forgotten can mislead it there.
        A replaced device counts until it has exited, even if its successor is `up`.
        """
        record, forgetful = self.record, {*self.unrecovered, *forgetful}
        lying, down = {*record.liars, *liars}, {*self.dead, *down, None}
        devices = [*map(self.devices.get, self.correct()), *self.twins.values()]
        exited = {label for label, each in self.devices.items() if each.run and each.run.exited}
        ghosts = {*self.correct(forgetful)} - exited | self.twins.keys()
        since = min(since, self.closed, *(device.closed for device in devices))
        for terms in record.certificates.values():
            seats = {label: record.seat_holder(label) for label in terms.roster}
            failing = forgetful | down if terms.number >= self.closed else forgetful
            byzantine = [label for label, holder in seats.items() if label in lying or holder in lying]
            crashers = [label for label, holder in seats.items() if holder in failing or label in ghosts]
            if terms.number >= since and not terms.faults.allow(byzantine, crashers):
                return False
        return True

    def judge(self):
        judge(self.record)

    def judge_folders(self):
        for label in self.correct():
            judge_folder(self.record, label, self[label].store.rows, self.limits.history_bytes, self.now)

    def rest(self, away=(), **options):
        """Repair all but the dead and those `away`, and demand every promise. See `resting.rest`."""
        return rest(self, away, **options)
