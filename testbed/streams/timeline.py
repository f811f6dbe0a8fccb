"""Simulated time, and the transcript of a run."""

from heapq import heappop, heappush

from testbed.streams.judge.record import need

MOST_STEPS = 400_000  # in one simulated second


class Timeline:
    def __init__(self, transcript=None):
        """`transcript` is called with each line, if one is wanted."""
        self.now, self.transcript = 0.0, transcript
        self._queue, self._count = [], 0

    def at(self, time, action, *arguments):
        """Actions for one time run in the order in which they were given."""
        self._count += 1
        heappush(self._queue, (max(time, self.now), self._count, action, arguments))

    def after(self, seconds, action, *arguments):
        self.at(self.now + seconds, action, *arguments)

    def run(self, seconds):
        end, queue, steps, counted_from = self.now + seconds, self._queue, 0, self.now
        while queue and queue[0][0] <= end:
            self.now, _, action, arguments = heappop(queue)
            action(*arguments)
            steps += 1
            if steps == MOST_STEPS:
                need(self.now > counted_from + 1, "livelock", f"time stands still at {self.now:.3f}")
                steps, counted_from = 0, self.now
        self.now = end

    def note(self, text):
        if self.transcript:
            self.transcript(f"{self.now:9.3f}  {text}")
