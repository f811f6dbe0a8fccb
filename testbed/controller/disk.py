"""A disk in memory that loses what was not synced, and can be copied and put back."""

from rbfoundry.controller.machine.store import MemoryStore


class Damaged(OSError):
    pass


class Disk(MemoryStore):
    """`rows` is what the running member sees, and `durable` what survives a power cut."""

    def __init__(self, rows=()):
        super().__init__()
        self.rows, self.durable = dict(rows), dict(rows)
        self._changes, self._committed = {}, {}
        self.rotten = None  # the key of a row with a flipped bit

    def get(self, key):
        return self.checked(key, super().get(key))

    def scan(self, prefix, start=b"", limit=-1):
        rows = super().scan(prefix, start, limit)
        return [(key, self.checked(prefix + key, row)) for key, row in rows] if self.rotten else rows

    def checked(self, key, row):
        """As the real disk does, by the row's checksum."""
        if key == self.rotten:
            raise Damaged("a row is damaged")
        return row

    def put(self, key, value):
        self.rotten = None if key == self.rotten else self.rotten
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
