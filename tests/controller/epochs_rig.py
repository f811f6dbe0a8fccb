"""Changes of epoch in simulated time, with members that turn into liars and keep old keys."""

from rbfoundry.controller.machine.wire import Ask, Hello, Report, Status, Witness, read_frame
from testbed.known import source
from tests.controller.test_scenarios import Liar, group

BRACHA, EAGER, RING, MAJORITY = map(source, ("bracha", "eager", "ring", "majority-ack"))
ONE, TWO = "byzantine:1", "byzantine:2"


class Turncoat(Liar):
    """It has the keys of `epochs`, bears witness to `claims`, and may report as its peers do."""

    def __init__(self, world, name, epochs, flatters):
        super().__init__(world, name)
        self.epochs, self.claims, self.flatters = epochs, {}, flatters
        self.status = Status(0, False, list(world.parties), b"")

    def admits(self, peer, epoch):
        return epoch in self.epochs

    def on_frame(self, peer, frame):
        for section in read_frame(frame):
            if isinstance(section, Hello):
                self.say(peer, Report([(stream, 0, 1) for stream in self.claims]), self.status)
            elif isinstance(section, Ask) and section.stream in self.claims:
                self.say(peer, Witness(section.stream, 0, [self.claims[section.stream]]))
            elif isinstance(section, Report) and self.flatters:
                self.say(peer, section)
        super().on_frame(peer, frame)


def begin(text, fault, names, **limits):
    return group(text, fault, names=names, **limits)


def turn(world, name, *epochs, flatters=False):
    if getattr(world[name], "machine", None):
        world[name].crash()
    world.drop_connections(name)
    world.parties[name] = Turncoat(world, name, epochs, flatters)
    world.dial_soon(name)
    return world[name]


def change(world, text, fault, names, movers=None, seconds=15):
    """New members start first. By default all the others that are running then get the files."""
    known = set(world.parties)
    world.add_epoch(text, fault, names)
    for name in names:
        if name not in known:
            world[name].start(first_start=True)
    for node in world.nodes:
        if node.up and node.name in known and node.name in (names if movers is None else movers):
            node.move()
    world.run(seconds)


def come_back(node):
    """With the newest files."""
    node.move()
    node.start()


def is_sealed(world, names):
    return all(len(world[name].machine.epochs.open) == 1 for name in names)


def warnings(world, names):
    return [text for name in names for text in world[name].machine.health().warnings]
