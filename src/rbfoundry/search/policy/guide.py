"""One search's view of the policy: it gives out weights, and keeps a random few of the search's samples."""

import hashlib
from collections.abc import Sequence
from random import Random

import msgspec
import numpy as np
from numpy.typing import NDArray

from rbfoundry.search.policy.head import Head
from rbfoundry.search.policy.notes import NOTE_BYTES, Lesson, Note, Sample, fixed
from rbfoundry.search.policy.weights import ONE, UNTRAINED, Policy, shipped

_KEPT = 256  # samples of each head, between notes
_HEADER_BYTES = 200

_Setting = tuple[str, int, tuple[int, ...]]
"""A lesson without its samples."""


class Guide:
    def __init__(self, family: str, seed: int, policy: Policy | None = None) -> None:
        """With no policy, it has the shipped one."""
        self.family, self._random = family, Random(f"notes {seed}")
        self.period: float | None = None  # seconds of work between notes, or None to take none
        self._request, self._began, self._noted, self._gains, self._cost = "", 0.0, 0.0, 0, 0
        self._clock = 0.0
        self._kept: dict[str, list[tuple[_Setting, Sample]]] = {}
        self._seen: dict[str, int] = {}
        self.set_policy(shipped() if policy is None else policy)

    def set_policy(self, policy: Policy) -> None:
        self.policy = UNTRAINED if self.family in policy.switched_off else policy

    def set_request(self, description: str) -> None:
        """Equal for searches that can be compared. A search's age counts from its last change."""
        if (request := hashlib.sha256(description.encode()).hexdigest()[:16]) != self._request:
            self._request, self._began, self._noted, self._gains, self._cost = request, self._clock, 0, 0, 0

    def weights(self, head: Head, context: Sequence[float] = (1,)) -> NDArray[np.float64]:
        """One for each feature. Ask again for each line or run, since the policy may have changed."""
        table = self.policy.tables.get(head.name)
        if table is None or len(table.weights) != head.contexts * head.features:
            return np.zeros(head.features)
        rows = np.array(table.weights, np.float64).reshape(head.contexts, head.features)
        return np.asarray((rows * np.array(context)[:, None]).sum(0) / ONE)

    def record(self, head: Head, context: Sequence[float], sample: Sample) -> None:
        """Each of a head's samples is as likely as any other to be in the next note."""
        if self.period is None:
            return
        kept = self._kept.setdefault(head.name, [])
        seen = self._seen[head.name] = self._seen.get(head.name, 0) + 1
        if (place := len(kept) if seen <= _KEPT else self._random.randrange(seen)) < _KEPT:
            kept[place : place + 1] = [((head.name, self.policy.rounds(head.name), fixed(context)), sample)]

    def gained(self, cost: int) -> None:
        """The search has improved on all that it knew of, by its own work."""
        self._gains, self._cost = self._gains + 1, min(self._cost or cost, cost)

    def notes(self, clock: float, *, is_last: bool = False) -> list[bytes]:
        """The note that is due after this many seconds of work, if one is. A last period counts in full."""
        self._clock = clock
        if (
            not self.period
            or (age := ((clock - self._began) // self.period + is_last) * self.period) <= self._noted
        ):
            return []
        times = round(1000 * age), round(1000 * (age - self._noted))
        trained, lessons = bool(self.policy.tables), self._take_lessons()
        note = Note(self.family, self._request, trained, *times, self._gains, self._cost, lessons)
        self._noted, self._gains = age, 0
        return [note.to_bytes()]

    def _take_lessons(self) -> tuple[Lesson, ...]:
        """The heads have equal room, and each may use what those with less to tell have left."""
        room, chosen = NOTE_BYTES - _HEADER_BYTES, dict[_Setting, list[Sample]]()
        heads = sorted(self._kept.values(), key=lambda kept: len(msgspec.msgpack.encode(kept)))
        for served, kept in enumerate(heads):
            self._random.shuffle(kept)
            reserved = room - room // (len(heads) - served)
            for setting, sample in kept:
                size = len(msgspec.msgpack.encode(sample if setting in chosen else (setting, [[sample]])))
                if room <= reserved or size > room:
                    break
                chosen.setdefault(setting, []).append(sample)
                room -= size
        self._kept, self._seen = {}, {}
        return tuple(Lesson(*setting, tuple(samples)) for setting, samples in chosen.items())
