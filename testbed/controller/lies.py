"""The moves from which a seeded run's liars choose. Each takes the liar and the world."""

from msgspec import structs

from rbfoundry.controller.machine import batches, wire
from testbed.controller.liar import EVERYONE, Manners

EDGES = (0, 1, 2, 63, 64, 65, 255, (1 << 31) - 1, (1 << 32) - 1, (1 << 62) - 1)


def _some(liar, world):
    """All of its peers, one of them, or any number."""
    peers, random = list(liar.links), world.random
    return random.sample(
        peers, min(len(peers), random.choice((len(peers), 1, random.randint(0, len(peers)))))
    )


def _epoch(liar, world):
    """One that a peer is in."""
    begun = [epoch for peer, epoch in liar.epochs.items() if epoch[0] and peer in liar.links]
    return world.random.choice(begun) if begun else (world.terms.number, 0)


def _earlier_epoch(liar, world):
    """Any before a peer's, whether or not it has ever begun."""
    now = _epoch(liar, world)
    earlier = [epoch for epoch in [*world.tap.hellos, (1, 0), (now[0] - 1, 7)] if (1, 0) <= epoch < now]
    return world.random.choice(earlier) if earlier else None


def _parent(liar, world, epoch, forks=False):
    own = [each for each in liar.own(world.random.random() < 0.15) if each.ref.epoch <= epoch]
    return world.random.choice([None, *own[-4:], *own]) if forks or not own else own[-1]


def _size(world):
    return world.random.choice(
        (0, 0, 0, 0, 600, 1500, world.record.share if world.record.share < 1 << 20 else 5000)
    )


def _accomplice(world):
    """Liars share their keys, removed ones too."""
    return world.random.choice(list(world.liars.values()))


def change_manners(liar, world):
    random = world.random

    def whom():
        return random.choice((EVERYONE, (), _some(liar, world), _some(liar, world)))

    greets = EVERYONE if random.random() < 0.9 else whom()
    liar.manners = Manners(greets, whom(), whom(), whom(), random.choice((EVERYONE, whom())), whom(), whom())
    liar.manners.spoils = random.random() < 0.05
    if random.random() < 0.15:
        liar.manners.piece_bytes, liar.manners.piece_seconds = random.choice(
            ((100, 0.3), (400, 2.8), (300, 0.01))
        )
    world.note(f"    {liar.manners}")


def broadcast(liar, world):
    epoch = _epoch(liar, world)
    signed = liar.chain(
        world.random.choice((1, 1, 2, 6)), _parent(liar, world, epoch), epoch, size=_size(world)
    )
    liar.broadcast(liar.links if world.random.random() < 0.6 else _some(liar, world), *signed)


def let_one_decide(liar, world):
    """All get the first type of vote, or all but one do, and a single peer gets the rest."""
    epoch, peers = _epoch(liar, world), world.random.sample(list(liar.links), len(liar.links))
    for batch in liar.chain(world.random.choice((1, 2)), _parent(liar, world, epoch), epoch):
        liar.broadcast(peers[: len(peers) - world.random.randint(0, 2)], batch, types=[0])
        for each in world.liars.values():
            each.vote(peers[:1], batch)


def equivocate(liar, world):
    epoch, random = _epoch(liar, world), world.random
    parent = _parent(liar, world, epoch, forks=random.random() < 0.3)
    sides = [liar.chain(random.choice((1, 1, 3)), parent, epoch, size=_size(world)) for _ in range(2)]
    for peer in list(liar.links):
        for side in random.sample(sides, random.choice((1, 1, 1, 2))):
            liar.broadcast([peer], *side)
            for other in world.liars.values():
                if other is not liar:
                    for batch in side:
                        other.vote([peer], batch)


def vouch_for_anything(liar, world):
    known = [liar.batch(hash) for hash in list(world.tap.headers)[-6:]]
    epoch = _epoch(liar, world)
    if world.random.random() < 0.5:
        known += liar.chain(world.random.choice((1, 6)), _parent(liar, world, epoch, forks=True), epoch)[-1:]
    peers = _some(liar, world)
    for each in world.liars.values():
        each.vouch(peers, *(batch for batch in known if batch.ref.epoch == epoch))
        if earlier := [batch for batch in known if batch.ref.epoch < epoch]:
            each.name(peers, *earlier)


def hand_over_a_fork(liar, world):
    if epoch := _earlier_epoch(liar, world):
        signer = _accomplice(world)
        parent = _parent(signer, world, epoch, forks=world.random.random() < 0.7)
        head = signer.chain(world.random.choice((1, 1, 2, 7)), parent, epoch, size=_size(world))[-1]
        liar.name(_some(liar, world), head)


def flood_with_forks(liar, world):
    if (epoch := _earlier_epoch(liar, world)) and world.record.share <= 8192:
        signer, size = _accomplice(world), world.record.share // 2
        for _ in range(world.random.choice((5, 10))):
            liar.name(_some(liar, world), signer.sign(None, epoch, size=size))


def flood_with_votes(liar, world):
    epoch, random = _epoch(liar, world), world.random
    parent, peers = _parent(liar, world, epoch), _some(liar, world)
    for _ in range(random.choice((3, 10))):
        liar.broadcast(peers, liar.sign(parent, epoch, size=_size(world)))
    lane = random.randrange(2 * len(world.tap.labels))
    liar.say(
        peers, *(wire.Vote(lane, slot, 0, random.randbytes(32)) for slot in range(random.choice((2, 70))))
    )


def forge(liar, world):
    """A batch in an honest member's lane, with the liar's signature or under a genuine header."""
    random, epoch = world.random, _epoch(liar, world)
    victim = random.choice(world.honest or world.roster)
    lane = sorted(world.record.lane((victim, False)), key=lambda batch: batch.place)
    last = liar.batch(lane[-1].hash) if lane and lane[-1].place[:2] <= epoch else None
    forged = liar.sign(last, epoch, lane=world.tap.lane(victim))
    if last and random.random() < 0.3:
        forged = batches.Signed(last.ref, last.header, forged.body)
    peers = _some(liar, world)
    for each in world.liars.values():
        each.vote(peers, forged, types=range(random.randint(1, 3)))
        each.say(peers, wire.Batch(forged.header, len(forged.body), 0, forged.body))
        each.name(peers, forged) if forged.ref.epoch < epoch else each.vouch(peers, forged)


def sign_nonsense(liar, world):
    """A batch of its own that is invalid, or that only a careless reader would find so."""
    random, now = world.random, _epoch(liar, world)
    epoch = random.choice((now, _earlier_epoch(liar, world) or now))
    parent = _parent(liar, world, epoch, forks=random.random() < 0.3)
    nowhere = wire.Ref(*epoch, random.choice((0, 5, 1 << 40)), random.randbytes(32))
    false = random.choice(
        (
            {"payloads": [b"forbidden %d" % random.getrandbits(32)]},
            {"lines": random.choice(EDGES)},
            {"size": random.choice(EDGES)},
            {"slot": random.choice(EDGES)},
            {"time": random.choice(EDGES[1:-1])},
            {"time": 1 << 61},
            {"header": {"parent": nowhere, "slot": nowhere.slot + 1, "lines": 1 << 50, "size": 1 << 60}},
            {"header": {"certificate": random.choice((0, world.terms.number + 1))}},
        )
    )
    options = {key: false.pop(key) for key in ("payloads", "time") if key in false}
    batch = liar.sign(parent, epoch, size=_size(world), false=false.get("header", false), **options)
    signed = [batch]
    if (
        batches.is_placed_well(batch.header)
        and max(batch.header.lines, batch.header.size, batch.ref.slot) < 1 << 61
    ):
        signed += liar.chain(random.choice((0, 1, 5)), batch, max(epoch, batch.ref.epoch))
    peers = _some(liar, world)
    liar.broadcast(peers, *signed) if epoch == now else liar.name(peers, signed[-1])


def ask_for_a_round(liar, world):
    liar.ask(_some(liar, world))


def greet_falsely(liar, world):
    random = world.random
    headers = list(world.tap.headers.values())
    for peer in _some(liar, world):
        highest = random.sample(headers, min(len(headers), random.randint(0, 3)))
        liar.greet(peer, highest, random.choice([None, *world.tap.hellos]))
        liar.say([peer], wire.CaughtUp(False, (random.choice(EDGES[:4]), 0, random.choice(EDGES))))


def pester(liar, world):
    """Requests that cost the receiver work."""
    for hash in list(world.tap.headers)[-4:]:
        ref, header, _ = liar.batch(hash)
        requests = (
            wire.Fetch(header.lane, ref, 0, (0, 0, 0), world.random.random() < 0.5),
            wire.Again(header.lane, 0, 1 << 40),
            wire.Received(world.random.choice(EDGES)),
        )
        liar.say(_some(liar, world), *requests, wire.Probe(header.lane, ref), wire.More(header.lane, ref))


def reconnect(liar, world):
    liar.dialled.clear()
    world.reset([liar.label], _some(liar, world) or None)


def _twisted(value, random):
    """The value with one part changed."""
    if isinstance(value, bool):
        return not value
    if isinstance(value, int):
        return random.choice((value + 1, max(0, value - 1), *EDGES))
    if isinstance(value, bytes):
        return random.choice((random.randbytes(len(value)), value[:-1], bytes(len(value))))
    if isinstance(value, str):
        return random.choice(("", value * 2))
    if isinstance(value, list | tuple):
        parts = list(value)
        if parts and (isinstance(value, tuple) or random.random() < 0.7):
            at = random.randrange(len(parts))
            parts[at] = _twisted(parts[at], random)
            return parts
        return random.choice((parts * 2, parts[1:]))
    if value is None:
        return random.choice((None, 0))
    field = random.choice(value.__struct_fields__)
    return structs.replace(value, **{field: _twisted(getattr(value, field), random)})


def twist_messages(liar, world):
    """What honest members have said, as it was or nearly."""
    random, peers = world.random, _some(liar, world)
    for message in random.sample(list(world.tap.samples), min(len(world.tap.samples), 6)):
        liar.say(peers, _twisted(message, random) if random.random() < 0.7 else message)


def send_garbage(liar, world):
    random = world.random
    frame = wire.encode(list(world.tap.samples)[-3:])
    liar.send_bytes(
        _some(liar, world), random.choice((random.randbytes(20), frame[: len(frame) // 2], b"", b"\x90"))
    )


LIES = {
    change_manners: 4,
    broadcast: 4,
    let_one_decide: 3,
    equivocate: 4,
    vouch_for_anything: 2,
    hand_over_a_fork: 4,
    flood_with_forks: 1,
    flood_with_votes: 1,
    forge: 1,
    sign_nonsense: 1.5,
    ask_for_a_round: 2,
    greet_falsely: 0.5,
    pester: 0.5,
    reconnect: 0.5,
    twist_messages: 1.5,
    send_garbage: 0.3,
}
