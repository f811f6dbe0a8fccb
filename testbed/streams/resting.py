"""Repairs a world, and waits for the judge to find every promise kept."""

from itertools import combinations
from math import inf

from testbed.streams.judge import judge_at_rest
from testbed.streams.judge.progress import has_a_strong_set
from testbed.streams.judge.record import Rest, Violation, need

REST_SECONDS = 60  # how long a group may take to keep its promises, once the network works
SOUND_SYNC_SECONDS = 0.002
LOAD_SECONDS = 0.4  # between two broadcasts of a busy origin, which is well under a heartbeat


def rest(world, away=(), busy=(), meanwhile=None):
    """The `busy` members keep sending, and `meanwhile` is called often. Returns how long it took."""
    if not (world.record.broken or world.allows(down=away)):
        raise ValueError("the faults are outside the model, so nothing is promised")
    world.note(f"peace{', without ' + ' '.join(away) if away else ''}")
    world.crash(away)
    _repair(world, away)
    began, load = world.now, [*busy]
    for label in busy:
        _keep_sending(world, label, load)
    try:
        while waiting := _wait(world, began, began + LOAD_SECONDS * bool(busy), meanwhile):
            _attest(world, waiting, away)
    finally:
        load.clear()
    world.judge()
    _note_rest(world)
    return world.now - began


def _present(world):
    return [world[label] for label in world.correct(world.devices) if world[label].is_running]


def _repair(world, away):
    world.mend()
    for label in list(world.twins):
        world.end_twin(label)
    for label in world.correct(world.devices):
        device = world[label]
        device.crash_in, device.sync_seconds = None, min(device.sync_seconds, SOUND_SYNC_SECONDS)
        for reader in device.readers:
            reader.paused = False
        if device.is_running:
            device.read()
        elif label not in away and not (device.run and device.run.exited):
            world.start([label])
    members = [device for device in _present(world) if device.label in world.roster]
    lacking = [device for device in members if device.files is not world.files]
    is_pinned = world.files.chain.latest.bundle is not None
    for device in lacking[: len(lacking) == len(members)] if is_pinned else lacking:
        device.give_files(world.files)
    if world.design.network and world.random.random() < 0.5:
        _cut_a_spare_link(world, members)


def _cut_a_spare_link(world, members):
    """Its ends must go on through relays. It is spare if they have a correct neighbour in common."""
    lacking = world.network.lacking
    for ends in world.random.sample(list(combinations(members, 2)), min(len(members) - 1, 3)):
        links = [frozenset((end.name, relay.name)) for end in ends for relay in members if relay not in ends]
        half = len(links) // 2
        if any(
            not lacking & {first, second} for first, second in zip(links[:half], links[half:], strict=True)
        ):
            world.cut(ends[:1], ends[1:])
            return


def _keep_sending(world, label, load):
    if label in load and world[label].is_running:
        world.send(label, urgent=world.random.random() < 0.2)
        world.timeline.after(LOAD_SECONDS, _keep_sending, world, label, load)


def _wait(world, repaired, since, meanwhile):
    """Returns the runs that wait for the operator, once nothing else is lacking and they have had time."""
    began, step = world.now, 0.25
    while True:
        if meanwhile:
            meanwhile()
        world.run(step)
        step, waited = min(2 * step, world.limits.timing.heartbeat), world.now - began
        devices = _present(world)
        for device in devices:
            device.writer.ask_for_verdicts()
        healths = {device.label: device.health() for device in devices}
        try:
            need(world.now > since, "load", "the load has only begun")
            runs = tuple(device.run for device in devices)
            waiting = judge_at_rest(world.record, Rest(since, runs, healths, repaired))
        except Violation:
            if waited >= REST_SECONDS / 3:
                _attest_newcomers(world, devices, healths)
            if waited < REST_SECONDS:
                continue
            for label, health in healths.items():
                world.note(f"{label}: {health}")
            world.judge()
            raise
        is_recovering = any(health.states.get(label[0]) == "recovering" for label, health in healths.items())
        if not (waiting or is_recovering) or waited >= 3 * world.limits.timing.heartbeat:
            return waiting


def _attest_newcomers(world, devices, healths):
    """Without --first-start, a new member looks emptied until a strong set has answered."""
    record = world.record
    present = {device.label for device in devices}
    epochs = [terms for terms in record.certificates.values() if terms.number >= world.closed]
    is_strong = all(terms.faults.is_strong(terms.seats(present)) for terms in epochs)
    for device in devices:
        health = healths[device.label]
        is_new = not (record.has_forgotten(device.name) or device.run.attested)
        is_blank = any("counts as a fault until it is attested" in warning for warning in health.warnings)
        if is_new and is_blank and not is_strong:
            device.attest()


def _attest(world, runs, away):
    """For a member that has ever lost a folder, the operator's word is true only if the absent are dead."""
    for run in runs:
        if world.record.has_forgotten(run.label[0]):
            world.kill(away)
        world[run.label].attest()


def _note_rest(world):
    record, devices = world.record, _present(world)
    healths = {device.label: device.health() for device in devices}
    for device in devices:
        device.closed = max(device.closed, healths[device.label].closed)
        world.closed = max(world.closed, device.closed)
        world.drained = tuple(dict.fromkeys((*world.drained, *device.machine.drained)))
        if device.label in world.roster and healths[device.label].states[device.name] == "up":
            world.unrecovered.discard(device.label)
            device.folder.is_blank = False
    known = min(world[label].closed for label in world.correct())
    for label in world.devices:
        if all(label not in terms.roster for terms in record.certificates.values() if terms.number >= known):
            record.retired.setdefault(label, world.now)
            world.unrecovered.discard(label)
    if has_a_strong_set(record, [device.run for device in devices], world.closed):
        for device in devices:
            device.run.has_met_a_strong_set = True
    record.rests.append((world.now, tuple(device.run for device in devices)))
    world.disturb()
    if record.newest.faults.is_lasting(device.label for device in devices):
        record.peace.append([world.now, inf])
    world.note("every promise holds")
