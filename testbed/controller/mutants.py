"""The model's mutants, planted in the real machine. Each breaks one rule, so the simulator must catch it.

A patch replaces a piece of one method's source. If a change to the machine has removed that piece, planting
fails, and the patch must be written for the new code.
"""

import ast
import inspect
import textwrap
from contextlib import ExitStack, contextmanager
from typing import NamedTuple

from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.delivery import Deliveries
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.fetching import Fetching
from rbfoundry.controller.machine.handover import Handovers
from rbfoundry.controller.machine.health import Watch
from rbfoundry.controller.machine.marks import Marks
from rbfoundry.controller.machine.origin import Origin
from rbfoundry.controller.machine.pruning import Pruning
from rbfoundry.controller.machine.quorums import Quorums
from rbfoundry.controller.machine.reader import Reader
from rbfoundry.controller.machine.rules import Rules
from rbfoundry.controller.machine.voting import Voting
from rbfoundry.controller.machine.vouching import Vouching


class Patch(NamedTuple):
    method: object
    old: str  # empty to put `new` before the method's first statement
    new: str


def first(method, statement):
    return Patch(method, "", statement)


def without(method, call):
    """Each call that begins so is not made."""
    return Patch(method, call, f"0 and {call}")


MUTANTS = {
    "no-signatures": [without(Chains.check_header, "not self._context.world.verify(")],
    "parent-only-vouched": [
        Patch(Voting.advance, "parent is None or", "parent is None or self.vouching.covers(lane, parent) or")
    ],
    "no-following": [first(Quorums.is_honest, "return False")],
    "vouch-without-holding": [Patch(Handovers.advance, "chains.holds(lane, ref)", "True")],
    "skipped-is-refused": [
        without(Handovers._is_past, "lane.is_skipped(ref)"),
        first(Handovers._vouch, "if lane.is_skipped(ref): return"),
    ],
    "old-must-be-held": [without(Handovers.advance, "lane.is_old(ref)")],
    "deliver-on-honest-set": [
        Patch(Handovers._count, "quorums.is_quorum", "quorums.is_honest"),
        Patch(Vouching._count, "quorums.is_quorum(mask)", "quorums.is_honest(mask)"),
    ],
    "first-branch-wins": [first(Deliveries._deliver_one, "if self._chains.marks.has_any(lane, ref): return")],
    "skip-on-a-peers-word": [
        Patch(Fetching._walk, "filled < context.share", "not filled"),
        first(Fetching._has_room, "return False"),
    ],
    "old-is-silent": [first(Deliveries._skip, "if lane.is_old(ref): return")],
    "stop-early": [
        Patch(Voting.advance, "min(tally.saved.stable_slots, tally.told_slots)", "tally.own_slots")
    ],
    "prune-early": [
        Patch(Deliveries._deliver, "if when_stable:", "if self._age(lane, head) or when_stable:")
    ],
    "old-heads-dropped": [first(Chains.drop, "self.drop_head(lane, ref)")],
    # The handover is what the member had when it signed `Ready`, although the old protocol ran on.
    "old-epoch-runs-on": [
        Patch(
            Epochs._sign,
            "self._add(",
            "context.early = {lane: lane.state.reach for lane in context.lanes.values()}; self._add(",
        ),
        Patch(
            Handovers.begin_epoch,
            "if ref.epoch < self._context.running.id",
            "if ref.place <= getattr(self._context, 'early', {lane: ref.place}).get(lane, ())"
            " and ref.epoch < self._context.running.id",
        ),
    ],
    "name-only-delivered": [
        Patch(
            Handovers.begin_epoch,
            "if ref.epoch <",
            "if self._chains.has_delivered(lane, ref) and ref.epoch <",
        )
    ],
    "no-word-is-enough": [without(Handovers.may_follow, "not self._is_closed(ref)")],
    "one-word-in-the-epoch": [Patch(Vouching._count, "quorums.is_honest(mask)", "mask")],
    "first-handover-only": [
        Patch(
            Handovers.on_handover,
            "in handover.headers:",
            "in handover.headers * (vars(link.peer).setdefault(str(context.running.id), link) is link):",
        )
    ],
    "full-is-silent": [without(Pruning._give_up, "self._log.add_missed(")],
    "forgotten-is-new": [first(Marks.may_have_forgotten, "return False")],
    "forgotten-is-silent": [without(Deliveries._deliver, "self._log.add_missed(")],
    "forget-open-epochs": [
        Patch(Rules._tidy, "epoch.certificate.closed_before and ", ""),
        Patch(Handovers.forget, "certificate.closed_before", "certificate.number"),
    ],
    "closing-ignored": [first(Handovers._is_closed, "return False")],
    # The operator closes when all are `up`, so it is health that errs.
    "close-early": [Patch(Watch._state, "link.level", "True")],
    "origins-never-ask": [
        without(Origin._sign, "self._voting.vouching.expect("),
        without(Origin.resume, "self._voting.vouching.expect("),
    ],
    "deliverers-never-ask": [without(Vouching.on_decided, "self.expect(")],
    "voters-never-ask": [without(Voting.cast, "self.vouching.expect(")],
    "trust-the-folder": [first(Reader._doubts, "return False")],
}


def _patched(patch):
    source = textwrap.dedent(inspect.getsource(patch.method))
    if not patch.old:
        tree = ast.parse(source)
        tree.body[0].body[:0] = ast.parse(patch.new).body
        return ast.unparse(tree)
    if patch.old not in source:
        raise LookupError(f"{patch.method.__qualname__} no longer has {patch.old!r}")
    return source.replace(patch.old, patch.new)


@contextmanager
def planted(name):
    with ExitStack() as stack:
        for patch in MUTANTS[name]:
            defined = {}
            exec(_patched(patch), patch.method.__globals__, defined)
            stack.callback(setattr, patch.method, "__code__", patch.method.__code__)
            patch.method.__code__ = defined[patch.method.__name__].__code__
        yield
