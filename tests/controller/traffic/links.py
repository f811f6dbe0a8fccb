"""A simulated group whose links count their bytes, and can share a bottleneck."""

from collections import Counter
from dataclasses import dataclass
from itertools import product

from testbed.streams.world import World

MIB = 1 << 20


@dataclass
class Bottleneck:
    """One queue for several links, such as a member's uplink."""

    bytes_per_second: float
    free_at: float = 0


class LinkedWorld(World):
    def __init__(self, **settings):
        super().__init__(**settings)
        self.frames, self.bytes = Counter(), Counter()  # by the names of sender and receiver
        self._bottlenecks, launch = {}, self.network._launch

        def through_bottleneck(pipe, frame):
            ends = pipe.sender.name, pipe.receiver.name
            self.frames[ends] += 1
            self.bytes[ends] += len(frame)
            bottleneck = self._bottlenecks.get(ends, pipe)
            pipe.free_at = bottleneck.free_at
            launch(pipe, frame)
            bottleneck.free_at = pipe.free_at

        self.network._launch = through_bottleneck

    def narrow(self, senders, receivers, bytes_per_second):
        """All these links share the rate."""
        self.slow_down(senders, receivers, bytes_per_second)
        bottleneck = Bottleneck(bytes_per_second)
        self._bottlenecks |= dict.fromkeys(product(senders, receivers), bottleneck)
        return bottleneck

    def reset(self, name):
        self.disturb()
        self.network.reset(lambda pipe: pipe.sender.name == name)

    def send_many(self, origin, count, size=0, gap=0.01, **options):
        return [self.send(origin, size, wait=gap, **options).payload for _ in range(count)]

    def got(self, label):
        return [event.payload for event in self[label].folder.log]

    def run_until(self, condition, seconds, step=0.01):
        """Returns how long it took."""
        began = self.now
        while not condition():
            assert self.now < began + seconds
            self.run(step)
        return self.now - began

    def delay(self, origin, size=0, **options):
        """How long a new broadcast takes to reach every correct member."""
        payload = self.send(origin, size, **options).payload
        return self.run_until(lambda: all(payload in self.got(each) for each in self.correct()), 120, 0.002)

    def are_up(self, labels):
        return all(self[one].machine.health().members[other] == "up" for one in labels for other in labels)
