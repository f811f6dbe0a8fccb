"""One member's log and readers, with the test in the place of the rules."""

from random import Random

from rbfoundry.controller.config import Timing
from rbfoundry.controller.effects import Surroundings
from rbfoundry.controller.storage.store import MemoryStore
from rbfoundry.controller.streams.reading.log import Line, Log, Place
from rbfoundry.controller.streams.reading.readers import Readers


class Bench:
    def __init__(self, *, first_start=False, seed=0):
        self.now, self.bodies, self.removed = 0.0, {}, set()
        self.surroundings = Surroundings(
            lambda: self.now, lambda: int(self.now * 1e9), Random(seed).randbytes
        )
        self.start(MemoryStore(), first_start)

    def start(self, store, first_start=False):
        self.store, self.log = store, Log(store, self, first_start=first_start)
        self.readers = Readers(self.log, store, self.surroundings, Timing())
        self.sync()

    def restart(self):
        """As after a power cut."""
        self.start(self.store.copy())

    def lines(self, place):
        return self.bodies.get(place)

    def is_foreign(self, place):
        return place.origin in self.removed

    def sync(self):
        mark = self.readers.save()
        self.store.commit()
        self.store.sync()
        self.readers.release(mark)

    def meet(self, signed, stream=b"1"):
        self.log.meet(Place("a", False, stream, signed))

    def deliver(self, *slots, stream=b"1", count=1, expires=None, signed_since=0):
        for slot in slots:
            place = Place("a", False, stream, slot)
            ids = [f"{stream.decode()}.{slot}.{index}" for index in range(count)]
            self.bodies[place] = [Line(id, id.encode(), id, self.now, expires) for id in ids]
            self.log.add_batch(place, count, signed_since)

    def read(self, reader, limit=1024):
        self.sync()
        return reader.read(limit)


def kinds(events):
    """The first letters of their kinds."""
    return "".join(type(event).__name__[0] for event in events)
