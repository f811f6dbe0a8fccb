"""A disk in memory that loses what was not synced, and can be copied and put back."""

from rbfoundry.controller.machine.store import MemoryStore


class Disk(MemoryStore):
    """`rows` is what the running member sees, and `durable` what survives a power cut."""

    def __init__(self, rows=()):
        super().__init__()
        self.rows, self.durable = dict(rows), dict(rows)
        self._changes, self._committed = {}, {}

    def put(self, key, value):
        super().put(key, value)
        self._changes[key] = value

    def commit(self):
        if self._committed:
            raise RuntimeError("a commit was made while a sync was under way")
        super().commit()
        self._committed, self._changes = self._changes, {}

    def sync(self):
        for key, value in self._committed.items():
            if value is None:
                self.durable.pop(key, None)
            else:
                self.durable[key] = value
        self._committed = {}

    def after_a_crash(self, keep_unsynced):
        if keep_unsynced:
            self.sync()
        return Disk(self.durable)

    @property
    def size(self):
        return sum(len(key) + len(value) for key, value in self.rows.items())
