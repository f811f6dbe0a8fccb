"""A seeded run in which nobody lies: traffic under restarts, old disks, partitions and epochs."""

from rbfoundry.controller.config import Limits, Timing
from rbfoundry.controller.events import Delivery, Missed
from testbed.controller.world import World
from testbed.known import DATA, source

COARSE = Timing(tick=0.1, idle_tick=0.5, heartbeat=5.0)  # fewer ticks make a run cheaper
GROUPS = [
    (source("bracha"), "byzantine:1", 4),
    (source("ring"), "crash:2", 4),
    (source("majority-ack"), "crash:1,uniform", 3),
    ((DATA / "records/n7/byzantine2-n7-40-at-7.rbp").read_text(), "byzantine:2", 7),
    ((DATA / "records/n7/crash3-uniform-n7-36-at-4.rbp").read_text(), "crash:3,uniform", 7),
]


def run(seed, steps=14):
    """Only b's disk goes back, and never while another mishap lasts. Raises AssertionError on a violation."""
    text, fault, n = GROUPS[seed % len(GROUPS)]
    names = "abcdefg"[:n]
    small = Limits(slots=4, vote_bytes=3000, payload_bytes=2000, timing=COARSE)
    world = World(seed, text, fault, names, small if seed % 2 else Limits(timing=COARSE))
    rng, copy, excused, unbound = world.random, (), set(), set()
    world.start()

    def talk():
        for _ in range(rng.randrange(4)):
            if (node := world[rng.choice(names)]).up:
                node.broadcast(rng.randbytes(rng.choice((8, 8, 8, 3000))), urgent=rng.random() < 0.2)
            world.run(rng.choice((0, 0.001, 0.004, 0.2)))

    for _ in range(steps):
        talk()
        node, what = world[rng.choice(names)], rng.random()
        if what < 0.35:
            for each in world.nodes if rng.random() < 0.2 else [node]:
                if each.up:
                    each.crash() if rng.random() < 0.7 else each.stop()
            talk()
            for each in world.nodes:
                if not each.up and rng.random() < 0.8:
                    each.start(resume=rng.random() < 0.5)
        elif what < 0.55:
            world.partition([rng.sample(names, 2) for _ in range(rng.randrange(n))])
        elif what < 0.65:
            copy = world["b"].copy_disk()
        elif what < 0.75 and world["b"].up:
            _repair(world)
            talk()
            world["b"].crash()
            excused |= world["b"].submitted.keys() - world["b"].confirmed.keys()
            if "uniform" not in fault:  # it was faulty, so what it delivered binds nobody
                unbound |= {event.id for event in world["b"].events}
            world["b"].put_disk_back(copy)
            world["b"].start()
            talk()
            _repair(world)
        elif what < 0.8:
            world.add_epoch(text, fault, names)
        else:
            node.move()
    _repair(world)
    world.run(5)
    assert world.settle()
    _check(world, excused, unbound)
    return world


def _repair(world):
    world.partition([])
    for node in world.nodes:
        node.move()
        if not node.up:
            node.start()
    assert world.settle()


def _check(world, excused, unbound):
    sent = {key: (node.name, *value) for node in world.nodes for key, value in node.submitted.items()}
    accepted = {key for node in world.nodes for key in node.accepted} - excused
    sets = []
    for node in world.nodes:
        first = {}
        for event in node.events:
            assert not isinstance(event, Missed)
            assert sent[event.id][:2] == (event.origin, event.payload)
            assert event.id not in first or not isinstance(event, Delivery), (node.name, event)
            first.setdefault(event.id, event)
        assert accepted <= first.keys(), node.name
        assert node.accepted.keys() - excused <= first.keys()
        assert not node.machine.health().unconfirmed
        for origin in world.nodes:
            for urgent in False, True:
                own = [
                    key for key, (_, lane) in origin.submitted.items() if lane == urgent and key in accepted
                ]
                assert [key for key in first if key in own] == own, (node.name, origin.name)
        sets.append(first.keys())
    assert all(each == sets[0] for each in sets[2:])
    assert sets[0] <= sets[1] <= sets[0] | unbound
