"""What liars do in seeded runs: moods that bend their puppets' messages, and moves of their own."""

from msgspec.structs import astuple, replace

from rbfoundry.controller.streams import batches, wire
from testbed.streams.tap import is_data, is_offer, is_vote

# A mood takes the liar and a message, and gives what is sent in its place.


def true(liar, message):
    return message


def mute(liar, message):
    return None


def idle(liar, message):
    """It keeps its statuses up, and does no work."""
    return None if is_data(message) else message


def bare(liar, message):
    """It votes, and gives no body."""
    return replace(message, body=b"") if is_vote(message) else None if is_offer(message) else message


def rival(liar, message):
    header = liar.world.tap.header_of(message)
    if is_data(message) and header and (batch := liar.rival_of(header)):
        return replace(message, batch=batch.header, body=batch.body) if is_vote(message) else None
    return message


def boasting(liar, message):
    random = liar.world.random
    if isinstance(message, wire.Counts):
        count = message.count + random.choice((0, 1, 9, 1 << 40))
        stable = random.choice((count, message.stable))
        return wire.Counts(message.stream, message.urgent, count, stable, message.low)
    if type(message) is wire.Standing:
        newest = liar.machine.chain.latest.number
        return replace(message, entered=newest, closed=newest, started=True, is_admitted=True)
    return message


def denying(liar, message):
    if isinstance(message, wire.Counts):
        return replace(message, count=0, stable=0, low=0, tip=b"")
    if type(message) is wire.Summary:
        return replace(message, digest=bytes(32))
    if type(message) is wire.Standing:
        return replace(message, closed=1)
    return (
        None if isinstance(message, wire.Recalled | wire.HasDrained | wire.Mark | wire.Running) else message
    )


def two_faced(liar, message):
    """It calls each slot that it has passed stable, or none."""
    is_counts = isinstance(message, wire.Counts)
    return replace(message, stable=message.count * liar.world.random.getrandbits(1)) if is_counts else message


def unmarked(liar, message):
    """It does its part for a quorum, and calls nothing old."""
    return None if type(message) is wire.Mark else message


def unstable(liar, message):
    """It does its part for a quorum, and calls nothing stable."""
    return replace(message, stable=0) if isinstance(message, wire.Counts) else message


def forgetful(liar, message):
    """It says that it has deleted all but its last batch, and serves nothing."""
    if isinstance(message, wire.Counts):
        return replace(message, low=max(message.count - 1, 0))
    return None if is_offer(message) else message


def hoarding(liar, message):
    """It says that it has kept everything, and serves nothing."""
    if isinstance(message, wire.Counts):
        return replace(message, low=0)
    return None if is_offer(message) else message


def unfinished(liar, message):
    """It votes, and never ends its first status."""
    return None if type(message) is wire.Complete else message


def blank(liar, message):
    """It shows a new blank folder each time."""
    if type(message) is wire.Standing:
        message = replace(message, blank=liar.world.random.randbytes(16))
        liar.world.record.blanks[message.blank] = liar.world.now
    return message


_MOODS = (
    *(
        [true],
        [mute],
        [idle],
        [true, mute],
        [mute, mute, mute, true],
        [true, idle],
        [true, rival],
        [true, rival],
    ),
    *(
        [true, bare, bare],
        [boasting],
        [boasting, mute],
        [denying],
        [true, denying],
        [true, unfinished],
        [two_faced, denying],
        [blank],
    ),
    [true, mute, idle, bare, rival, boasting, denying, unfinished, blank],
)


def _names(liar):
    return sorted({label[0] for label in liar.world.devices})


def _some(liar):
    names = _names(liar)
    return liar.world.random.sample(names, liar.world.random.randint(1, len(names)))


def change_mood(liar, choices=None):
    random = liar.world.random
    choices = choices or random.choice(_MOODS)
    moods = {name: random.choice(choices) for name in _names(liar)}
    liar.world.note(f"    {', '.join(f'{mood.__name__} to {name}' for name, mood in moods.items())}")
    for each in liar.world.liars if random.random() < 0.7 else [liar]:
        each.hides_certificates = random.random() < 0.3
        each.set_bend(lambda name, message, each=each: moods.get(name, true)(each, message))


def broadcast(liar):
    random = liar.world.random
    for _ in range(random.choice((1, 1, 3))):
        liar.broadcast(random.choice((0, 0, 3000, 9000)), urgent=random.random() < 0.3)


def _types(world, stream):
    """How many types of message the stream's protocol has."""
    signed = world.tap.streams[stream]
    certificate = world.files.chain.get(signed.epoch)
    if certificate is None or signed.key not in certificate.index:
        return 3
    return len(world.bundles[signed.epoch].plans(certificate)[certificate.index[signed.key]].protocol.types)


def _open_slot(liar):
    """A slot of one of its streams: mostly the first that is free, or else the last that is not."""
    world, random = liar.world, liar.world.random
    streams = liar.own_streams()[-3:]
    if not streams or random.random() < 0.3:
        streams = [liar.open_stream(rank=random.choice((1, 5, wire.MAX_COUNT)), blanks=_blanks(liar))]
        liar.say(_names(liar), wire.Listed(world.tap.streams[streams[0]]))
        world.run(random.choice((0, 0.1, 0.1)))
    stream, urgent = random.choice(streams), random.random() < 0.2
    used = sum(1 for slot, batches in world.tap.slots.items() if slot[:2] == (stream, urgent) and batches)
    return stream, max(0, used - random.choice((0, 0, 1, 1, 2))), urgent


def _blanks(liar):
    """It names some of the blank folders that it has heard of, so that only those may vote."""
    return [nonce for nonce in list(liar.world.record.blanks)[-16:] if liar.world.random.random() < 0.7]


def _push(liar, batch, names):
    """All liars vote for the batch, to members that get fewer and fewer of the later types."""
    random = liar.world.random
    for kind in range(_types(liar.world, batch.header.stream)):
        for each in liar.world.liars:
            each.vote(names, batch, kind)
        if random.random() < 0.4:
            names = random.sample(names, random.randint(0, len(names)))


def equivocate(liar):
    slot, side = _open_slot(liar), _some(liar)
    forgetful = [label[0] for label in sorted(liar.world.unrecovered)]
    _push(liar, liar.forge(*slot), side)
    _push(liar, liar.forge(*slot), [name for name in _names(liar) if name not in side or name in forgetful])


def persuade_a_few(liar):
    """It leaves a slot half decided, for a later move to come back to."""
    _push(liar, liar.forge(*_open_slot(liar), size=liar.world.random.choice((0, 0, 3000))), _some(liar))


def _recent_header(liar):
    headers = list(liar.world.tap.headers.values())[-12:]
    return liar.world.random.choice(headers) if headers else None


def settle_with_a_few(liar):
    """A bare quorum decides a slot and holds it to be stable. The rest are told that it is not."""
    world, names = liar.world, [label[0] for label in liar.world.correct()]
    size = len(world.roster) - world.record.newest.faults.most - len(world.liars)
    side, batch = world.random.sample(names, max(0, min(size, len(names)))), liar.forge(*_open_slot(liar))
    rest = [name for name in names if name not in side]
    world.note(f"    {' '.join(rest)} get only statuses")
    world.drop(lambda sender, receiver, message: sender in side and receiver in rest and is_data(message))
    for each in world.liars:
        for kind in range(_types(world, batch.header.stream)):
            each.vote(side, batch, kind)
        each.offer(side, batch)


def come_back(liar):
    """With a rival, for members that may have forgotten their first vote. Or with votes for a true batch."""
    tap, header = liar.world.tap, _recent_header(liar)
    if header and header.stream in tap.streams:
        digest = batches.digest_of(header)
        if batch := liar.rival_of(header) or (
            digest in tap.bodies and batches.Batch(digest, header, tap.bodies[digest])
        ):
            _push(liar, batch, [*_some(liar), *(label[0] for label in sorted(liar.world.unrecovered))])


def offer_falsely(liar):
    if (header := _recent_header(liar)) and header.stream in liar.world.tap.streams:
        names, row = _some(liar), (header.stream, header.urgent)
        for each in liar.world.liars:
            if batch := liar.rival_of(header):
                each.offer(names, batch)
            else:
                counts = wire.Counts(*row, header.slot + 2, header.slot + 2)
                each.say(names, counts, wire.Offers(*row, header.slot, [bytes(32)] * 2))


def forge_history(liar):
    """In any epoch that its key was in, even a closed one, which it shows as open."""
    world, random, names = liar.world, liar.world.random, _names(liar)
    epoch = random.choice(
        [number for number, terms in world.record.certificates.items() if liar.label in terms.roster]
    )
    old = [id for id in liar.own_streams() if world.tap.streams[id].epoch == epoch]
    batch = liar.forge(random.choice(old) if old and random.random() < 0.5 else liar.open_stream(epoch))
    for each in world.liars:
        each.pose_in(names, epoch)
        each.offer(names, batch)
    _push(liar, batch, names)


def mark_falsely(liar):
    """It says that a stream is old, and that it has passed it, so that members may skip."""
    if liar.world.tap.streams:
        stream = liar.world.random.choice(list(liar.world.tap.streams))
        count = liar.world.random.choice((1, 3, 1 << 40))
        for each in liar.world.liars:
            each.call_old(_names(liar), stream, count)


def run_falsely(liar):
    """It claims another's stream as its own, and hands back votes that nobody has cast."""
    if (header := _recent_header(liar)) and (stream := liar.world.tap.streams.get(header.stream)):
        batch, tags = liar.rival_of(header), [bytes(16), *liar.world.tap.tags[-4:]]
        recalled = wire.Recalled(stream, batch.header if batch else header, 1, liar.world.random.choice(tags))
        liar.say(_some(liar), liar.world.random.choice((recalled, wire.Running(header.stream, (0, 0)))))


def hand_back(liar):
    """True votes, however old, to members that may have forgotten them."""
    tap = liar.world.tap
    for name in sorted({label[0] for label, _ in liar.world.record.forgetting}):
        for kind, digest, tag in list(dict.fromkeys(tap.cast[name]))[-12:]:
            if stream := tap.streams.get(tap.headers[digest].stream):
                liar.say(name, wire.Recalled(stream, tap.headers[digest], kind, tag))


def open_odd_streams(liar):
    """After a slot that never comes, after another key's stream, or in an epoch that is not its own."""
    world, random = liar.world, liar.world.random
    id, stream = random.choice([*world.tap.streams.items(), (bytes(24), None)])
    place = wire.Place(
        wire.Order(stream.epoch if stream else 1, stream.rank if stream else 0, id), random.choice((0, 1, 99))
    )
    epoch = random.choice((None, None, None, 1, world.record.newest.number, 99))
    opened = liar.open_stream(epoch, random.choice((0, 7, wire.MAX_COUNT)))
    _push(liar, liar.forge(opened, random.choice((0, 0, 0, 1)), after=place), _some(liar))


def flood(liar):
    """Each member is told of other streams, and all liars then list them all."""
    world, opened = liar.world, []
    for name in _some(liar)[:3]:
        listings = [wire.Listed(world.tap.streams[liar.open_stream(rank=rank)]) for rank in range(1, 9)]
        liar.say(name, *listings)
        opened += listings
    for each in world.liars:
        each.say(_names(liar), *opened)


def pester(liar):
    """It asks for everything again: statuses, votes and bodies."""
    names, asks = _names(liar), []
    for stream in list(liar.world.tap.streams)[-6:]:
        row = stream, liar.world.random.random() < 0.3
        asks += wire.Again(*row, 0, wire.MAX_COUNT), wire.Pull(*row, 0, 0, wire.MAX_COUNT), wire.Ask(*row, 99)
    liar.say(_some(liar), wire.Unfold(names), *asks, wire.Received(99))


def drain(liar):
    liar.claim_to_have_drained(_some(liar))


def restart(liar):
    liar.crash()
    liar.start()


def garble(liar):
    """A message that it has heard, with one field changed, or bytes that are no frame."""
    random, heard = liar.world.random, liar.world.tap.samples
    if heard and liar.links:
        message = random.choice(list(heard.values()))
        at = random.randrange(len(fields := astuple(message)) or 1)
        odd = random.choice((0, 1, 99, wire.MAX_COUNT, True, b"", bytes(24), bytes(32), None, *fields))
        frame = wire.pack([[message.__struct_config__.tag, *fields[:at], odd, *fields[at + 1 :]]])
        pipe = random.choice(list(liar.links.values()))
        liar.world.network.send(pipe, frame if random.random() < 0.9 else random.randbytes(9))


_MOVES = {
    **{
        change_mood: 8,
        broadcast: 6,
        equivocate: 6,
        persuade_a_few: 5,
        come_back: 5,
        settle_with_a_few: 2,
        offer_falsely: 2,
    },
    **{forge_history: 2, mark_falsely: 1.5, run_falsely: 0.7, open_odd_streams: 0.7, flood: 0.3},
    **{drain: 1.5, hand_back: 2, pester: 1, restart: 0.7, garble: 1},
}


def move(liar):
    is_retired = liar.label in liar.world.record.retired and liar.world.random.random() < 0.6
    chosen = (
        forge_history if is_retired else liar.world.random.choices(list(_MOVES), list(_MOVES.values()))[0]
    )
    liar.world.note(f"{liar} lies: {chosen.__name__.replace('_', ' ')}")
    chosen(liar)
