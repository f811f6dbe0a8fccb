"""What has been learned from saved verdicts, as counts, and its form on the wire. Knows no protocol."""

import struct
import zlib

import numpy as np
from msgspec import Struct, field
from numpy.typing import NDArray

from rbfoundry.core.errors import InputError
from rbfoundry.search.features import FAMILIES, RULE_VALUES, has_liars
from rbfoundry.search.policy import CHOICES, VOCABULARY, Stage
from rbfoundry.search.rows import Floats

Counts = NDArray[np.uint16]

FORMAT = 2
_HEADER = struct.Struct("<BQ")
_VOCABULARY = struct.Struct("<I")
_COUNT = np.dtype("<u2")
_RULES = FAMILIES * RULE_VALUES
_TOTAL = 3 * _RULES + 2 * 2 * len(Stage) * CHOICES
_MOST_BYTES = 1 << 20


class Weights(Struct):
    """All zeros is the untrained policy."""

    verdicts: int = 0
    counts: Counts = field(default_factory=lambda: np.zeros(_TOTAL, _COUNT))

    @property
    def rule_blames(self) -> Counts:
        """By family, for each value of a rule's features: uses in rules that faults fed in a trace."""
        return self.counts[: 2 * _RULES].reshape(FAMILIES, 2, RULE_VALUES)[:, 1]  # the other row is unused

    @property
    def rule_answers(self) -> Counts:
        """By family, for each value of a rule's features: uses in answers."""
        return self.counts[2 * _RULES : 3 * _RULES].reshape(FAMILIES, RULE_VALUES)

    def rule_evidence(self, family: int) -> Floats:
        """For each value of a rule's features: its uses in answers, cut if it is more usual in traces."""
        uses, blames = self.rule_answers[family].astype(float), self.rule_blames[family].astype(float)
        expected = (uses + 1) / (uses + 1).sum() * blames.sum()
        evidence: Floats = uses * np.minimum(2 * (expected + 1) / (expected + blames + 2), 1)
        return evidence

    def edit_counts(self, family: int) -> Counts:
        """By stage, for each choice: tries, and wins on the way to an answer. Liars have a table apart."""
        counts: Counts = self.counts[3 * _RULES :].reshape(2, 2, len(Stage), CHOICES)[int(has_liars(family))]
        return counts

    def to_bytes(self) -> bytes:
        body = _VOCABULARY.pack(VOCABULARY) + self.counts.tobytes()
        return _HEADER.pack(FORMAT, self.verdicts) + zlib.compress(body)

    @classmethod
    def from_bytes(cls, data: bytes | None) -> "Weights":
        """Raises InputError on damage. An earlier policy's choices are dropped, as from its notes."""
        if not data:
            return cls()
        try:
            version, verdicts = _HEADER.unpack_from(data)
            inflater = zlib.decompressobj()
            body = inflater.decompress(data[_HEADER.size :], _MOST_BYTES)
        except (struct.error, zlib.error) as error:
            raise InputError(f"the policy's weights are damaged: {error}") from None
        if version not in (1, FORMAT):
            raise InputError(f"the policy's weights have format {version}: expected 1 to {FORMAT}")
        if version == 1:
            kept, body = 2 * _RULES, body[-2 * _RULES * _COUNT.itemsize :]
        else:
            kept = _TOTAL if body.startswith(_VOCABULARY.pack(VOCABULARY)) else 3 * _RULES
            body = body[_VOCABULARY.size :]
        if not inflater.eof or len(body) < kept * _COUNT.itemsize:
            raise InputError("the policy's weights are damaged: they are cut short")
        weights = cls(verdicts)
        weights.counts[:kept] = np.frombuffer(body, _COUNT, kept)
        weights.counts[: 2 * _RULES].reshape(FAMILIES, 2, RULE_VALUES)[:, 0] = 0  # older versions used it
        return weights
