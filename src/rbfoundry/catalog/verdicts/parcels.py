"""A few verdicts in the form in which the log and the disk both carry them.

They are compressed together once, where they are vetted. What a rule needs to know of each is written on the
outside, so a replica opens a parcel only for a reader. Owns that form, and no rule about what may be saved.
"""

from collections.abc import Sequence

import msgspec

from rbfoundry.catalog.records import Record, Stamp, VerdictRecord, decode, encode, is_hex
from rbfoundry.catalog.verdicts import packing

PARCEL_VERDICTS = 48
"""More would hardly compress better, and a look-up opens a whole parcel."""


class Label(Record, frozen=True, gc=False):
    outcome: str
    build: str
    discovered: bool


class Parcel(Record, frozen=True, gc=False):
    """For each verdict its key's bytes, or none if it is malformed, and the number of its label.

    A verdict with a flaw leaves a gap in `content`.
    """

    keys: list[bytes]
    numbers: bytes
    labels: list[Label]
    flaws: dict[int, str]
    content: bytes


class Vetted(msgspec.Struct, frozen=True):
    """The findings on a batch of verdicts, which take its place in the log."""

    stamp: Stamp
    parcels: list[Parcel]


def wrap(verdicts: Sequence[VerdictRecord], flaws: Sequence[str | None], *, compress: bool) -> list[Parcel]:
    """`flaws` holds what `admission.flaw_in` said of each verdict."""
    parcels = []
    for start in range(0, len(verdicts), PARCEL_VERDICTS):
        cut = slice(start, start + PARCEL_VERDICTS)
        own = verdicts[cut]
        refused = {at: f"{own[at].key[:64]}: {flaw}" for at, flaw in enumerate(flaws[cut]) if flaw}
        labels: dict[Label, int] = {}
        numbers = bytes(
            labels.setdefault(Label(one.outcome, one.build, one.note is not None), len(labels)) for one in own
        )
        content = encode([None if at in refused else _fields(one) for at, one in enumerate(own)])
        content = packing.pack(content, len(own)) if compress else content
        keys = [bytes.fromhex(one.key) if is_hex(one.key, 64) else b"" for one in own]
        parcels.append(Parcel(keys, numbers, list(labels), refused, content))
    return parcels


def _fields(verdict: VerdictRecord) -> tuple[object, ...]:
    """It leaves out an absent plan and a false `signed`, as the rows from before those fields do."""
    *plain, plan = msgspec.structs.astuple(verdict)
    if plan is None:
        return tuple(plain)
    problem = msgspec.to_builtins(plan.problem)
    if not plan.problem.signed:
        del problem["signed"]
    return *plain, (problem, plan.charges)


def unwrap(content: bytes, unsaved: Sequence[int]) -> list[VerdictRecord]:
    """A parcel's verdicts, less those at the `unsaved` places, which must include every gap."""
    verdicts: list[VerdictRecord] = decode(packing.unpack(content), list[VerdictRecord | None])
    for at in reversed(unsaved):
        del verdicts[at]
    return verdicts
