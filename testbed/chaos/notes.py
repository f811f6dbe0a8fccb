"""Notes for the writers' verdicts, so that the learner closes many rounds while it is struck."""

from random import Random

from rbfoundry import api
from rbfoundry.search.policy.guard import Finder
from rbfoundry.search.policy.notes import UNIT, Lesson, Note, Sample
from rbfoundry.search.policy.weights import HEADS

FAMILY = "chaos"
_NOTES_IN_A_ROUND, _MOST_SAMPLES, _REQUESTS, _SEARCHES = 50, 150, 64, 1000
_AGES = (0, 0, 0, 0, 0, -1, 1, 1, 2, 5)
"""How many rounds old a note's weights are. Those of the last two are stale."""
_FAINT = 2 / UNIT
"""Such a feature changes the weights' bytes, but hardly the real searches."""


class Notes:
    def __init__(self, seed: int) -> None:
        self._random, self._rounds = Random(f"{seed}/notes"), dict[str, int]()

    def follow(self, status: api.Status) -> None:
        """Any thread may call this."""
        if status.learner and status.learner.learning:
            self._rounds = {head.name: head.rounds for head in status.learner.learning.heads}

    def for_verdict(self, outcome: str) -> bytes:
        """Controls win far too often, so the guard switches back and forth."""
        random = self._random
        if random.random() < 0.1:
            return random.choice([b"", random.randbytes(20)])
        if outcome == "verified":
            is_control, is_trained = random.choices([True, False], k=2)
            return Finder(random.randrange(_SEARCHES), FAMILY, is_control, is_trained).to_bytes()
        head = random.choice(HEADS)
        samples = tuple(
            Sample.of({random.randrange(head.features): _FAINT}, random.randint(0, 1))
            for _ in range(min(head.round_size // _NOTES_IN_A_ROUND + 1, _MOST_SAMPLES))
        )
        rounds = max(0, self._rounds.get(head.name, 0) - random.choice(_AGES))
        lesson = Lesson(head.name, rounds, (UNIT,) * head.contexts, samples)
        return Note(FAMILY, str(random.randrange(_REQUESTS)), True, 0, 0, 0, 0, (lesson,)).to_bytes()
