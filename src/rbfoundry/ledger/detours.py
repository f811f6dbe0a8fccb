"""Ways round broken links during a cold start, whose candidate needs an answer from every replica.

Only the holder of the latest log may win, so nobody can stand in for it. A message that is passed on is no
different from a slow one, and no rule rests on this.
"""

from collections.abc import Collection, Iterable

from rbfoundry.ledger.disk import QUORUM
from rbfoundry.ledger.messages import Elect, Message, Probe, Relayable, Report, Vote


class Detours:
    def __init__(self, index: int) -> None:
        self._index = index
        self._asking: dict[int, int] = {}
        """For a replica that does not answer, one that it does answer."""
        self._answering: dict[int, int] = {}
        """For a replica whose question has just been passed on, the one that did so."""

    def plan(self, answered: Collection[int], reports: Collection[Report]) -> None:
        """One that could not lead with its own links looks for no others."""
        self._asking = {to: via for to, via in self._asking.items() if to in answered}
        near = [report for report in reports if report.header.sender not in self._asking]
        for report in near if len(near) >= QUORUM - 1 else ():
            silent = report.answered_by.difference(answered, [self._index])
            self._asking |= dict.fromkeys(silent, report.header.sender)

    def end(self) -> None:
        self._asking.clear()

    def came(self, sender: int, via: int) -> None:
        self._answering[sender] = via

    def route(self, outbox: Iterable[tuple[int, Message]]) -> list[tuple[int, int, Relayable]]:
        """Those that also go by a detour, each after the replica that passes it on and its receiver."""
        routed: list[tuple[int, int, Relayable]] = []
        for to, message in outbox if self._asking or self._answering else ():
            if isinstance(message, Probe | Elect) and to in self._asking:
                routed.append((self._asking[to], to, message))
            elif isinstance(message, Report | Vote) and to in self._answering:
                routed.append((self._answering[to], to, message))
        self._answering.clear()
        return routed
