"""Asks the peers what they have in a slot of a sealed epoch whose value this member cannot deliver.

Void keys can give a sleeper a value that waits for ever, in a slot where the group has delivered another. No
count shows that, and `handover` carries only what can land.
"""

from collections import Counter

from rbfoundry.controller.config import Timing
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.streams import Stream, Streams
from rbfoundry.controller.machine.wire import CARRY, Ask, Vouch, Witness, digest


class Rechecks:
    def __init__(self, timing: Timing, epochs: Epochs, streams: Streams, now: float) -> None:
        self._timing, self._epochs, self._streams, self._checked_at = timing, epochs, streams, now
        self._answers: dict[tuple[bytes, int], dict[Peer, bytes]] = {}  # by stream and slot: digests

    def tick(self, now: float) -> tuple[list[Stream], list[Stream]]:
        """Returns the streams where a correct member has another value, and the rest that still wait."""
        if now < self._checked_at + self._timing.stall:
            return [], []
        earlier, self._answers, self._checked_at = self._answers, {}, now
        epoch, refuted, waiting = self._epochs.open[0], [], []
        for stream in filter(self._waits, self._streams):
            slot = stream.delivered
            answers = earlier.get((stream.id, slot), {})
            counts = Counter(answers[peer] for peer in epoch.members() if peer in answers)
            del counts[digest(self._streams.value(stream, slot))]
            if max(counts.values(), default=0) > epoch.liars:
                refuted.append(stream)
                continue
            self._answers[stream.id, slot] = answers
            waiting += [stream] if (stream.id, slot) in earlier else []
            for peer in epoch.present() if (stream.id, slot) in earlier else ():
                if peer not in answers and peer.taken(stream.id) > slot:
                    peer.say(Ask(stream.id, slot, slot + 1))
        return refuted, waiting

    def _waits(self, stream: Stream) -> bool:
        return (
            stream.delivered < stream.saved == stream.taken
            and stream.name.epoch < self._epochs.seals.open_from
            and not (stream.own or stream.name.lane == CARRY or self._epochs.is_closed(stream.name.epoch))
        )

    def on_answer(self, peer: Peer, section: Witness | Vouch) -> None:
        if section.items and (answers := self._answers.get((section.stream, section.start))) is not None:
            answers[peer] = digest(section.items[0]) if isinstance(section, Witness) else section.items[0]
