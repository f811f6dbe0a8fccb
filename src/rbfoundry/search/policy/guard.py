"""Finds out where the policy loses to the tuned constants, by a randomised trial that never ends.

A problem's first search takes no part, since it may stay alone and would then win however it ran. Of the
others, one in eight is a *control*, and does the opposite of the rest: it runs untrained while the policy is
on for its family, and trained while that is off. A search *wins* if a find of its own is proved. If the
policy makes no difference, then each winner is a control with a chance of one in eight, whatever the requests
are. Page's CUSUM test switches the family over when controls win more often.
"""

from typing import Annotated

import msgspec
from msgspec import Meta, Struct

ONE_CONTROL_IN = 8
_CONTROL_WON, _OTHER_WON = 17, -3
"""A win's log-likelihood ratio, in fiftieths, for controls that win 1.5 times as often as the others."""
_CONVINCED = 300
"""Chance alone takes about 50,000 wins to get there. Controls that win twice as often take about 200."""
_PREFIX = b"finder"


class Finder(Struct, frozen=True, array_like=True):
    """The search that made a find. It is the note on the verdicts that prove that find."""

    search: int
    family: Annotated[str, Meta(max_length=64)]
    is_control: bool
    is_trained: bool
    lineage: str = ""  # as a note's

    def to_bytes(self) -> bytes:
        return _PREFIX + msgspec.msgpack.encode(self)

    @staticmethod
    def named_in(note: bytes) -> "Finder | None":
        if not note.startswith(_PREFIX):
            return None
        try:
            return msgspec.msgpack.decode(note.removeprefix(_PREFIX), type=Finder)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            return None


class Guard(Struct, array_like=True):
    """Of one family."""

    is_on: bool = True
    doubt: int = 0
    switches: int = 0

    def count(self, winner: Finder) -> None:
        """Each search must be counted at most once."""
        if (winner.is_trained != winner.is_control) != self.is_on:  # It ran before the last switch.
            return
        self.doubt = max(0, self.doubt + (_CONTROL_WON if winner.is_control else _OTHER_WON))
        if self.doubt >= _CONVINCED:
            self.is_on, self.doubt, self.switches = not self.is_on, 0, self.switches + 1
