"""The model's mutants, planted in the real machine. Each breaks one rule, so the simulator must catch it.

A patch replaces a piece of one method's source. If a change to the machine has removed that piece, planting
fails, and the patch must be written for the new code.
"""

import ast
import inspect
import textwrap
from contextlib import ExitStack, contextmanager
from pkgutil import resolve_name
from typing import NamedTuple


class Patch(NamedTuple):
    method: str  # as module:Class.method, under rbfoundry.controller.machine
    old: str  # empty to put `new` before the method's first statement
    new: str


def first(method, statement):
    return Patch(method, "", statement)


def without(method, call):
    """Each call that begins so is not made."""
    return Patch(method, call, f"0 and {call}")


MUTANTS = {
    "no-signatures": [without("chains:Chains.check_header", "not self._context.world.verify(")],
    "parent-only-vouched": [
        Patch(
            "voting:Voting.advance",
            "parent is None or",
            "parent is None or self.vouching.covers(lane, parent) or",
        )
    ],
    "no-following": [first("quorums:Quorums.is_honest", "return False")],
    "vouch-without-holding": [Patch("handover:Handovers.advance", "chains.holds(lane, ref)", "True")],
    "skipped-is-refused": [
        without("handover:Handovers._is_past", "self._chains.has_passed("),
        first("handover:Handovers._vouch", "if lane.is_skipped(ref): return"),
    ],
    "old-must-be-held": [without("handover:Handovers.advance", "lane.is_old(ref)")],
    "deliver-on-honest-set": [
        Patch("handover:Handovers._count", "quorums.is_quorum", "quorums.is_honest"),
        Patch("vouching:Vouching._count", "quorums.is_quorum(mask)", "quorums.is_honest(mask)"),
    ],
    "first-branch-wins": [
        first("delivery:Deliveries._deliver_one", "if self._chains.marks.has_any(lane, ref): return")
    ],
    "skip-on-a-peers-word": [
        Patch("fetching:Fetching._walk", "filled >= context.share", "filled"),
        first("fetching:Fetching.trace", "return []"),
    ],
    "old-is-silent": [first("delivery:Deliveries._skip", "if lane.is_old(ref): return")],
    "stop-early": [
        Patch("voting:Voting.advance", "min(tally.saved.stable_slots, tally.told_slots)", "tally.own_slots")
    ],
    "prune-early": [
        Patch("delivery:Deliveries._deliver", "if when_stable:", "if self._age(lane, head) or when_stable:")
    ],
    "old-heads-dropped": [first("chains:Chains.drop", "self.drop_head(lane, ref)")],
    # The handover is what the member had when it signed `Ready`, although the old protocol ran on.
    "old-epoch-runs-on": [
        Patch(
            "epochs:Epochs._sign",
            "self._add(",
            "context.early = {lane: lane.state.reach for lane in context.lanes.values()}; self._add(",
        ),
        Patch(
            "handover:Handovers.begin_epoch",
            "if ref.epoch < self._context.running.id",
            "if ref.place <= getattr(self._context, 'early', {lane: ref.place}).get(lane, ())"
            " and ref.epoch < self._context.running.id",
        ),
    ],
    "name-only-delivered": [
        Patch(
            "handover:Handovers.begin_epoch",
            "if ref.epoch <",
            "if self._chains.has_delivered(lane, ref) and ref.epoch <",
        )
    ],
    "no-word-is-enough": [without("handover:Handovers.may_follow", "not self._is_closed(ref)")],
    "one-word-in-the-epoch": [Patch("vouching:Vouching._count", "quorums.is_honest(mask)", "mask")],
    "first-handover-only": [
        Patch(
            "handover:Handovers.on_handover",
            "in handover.headers:",
            "in handover.headers * (vars(link.peer).setdefault(str(context.running.id), link) is link):",
        )
    ],
    "full-is-silent": [without("pruning:Pruning._give_up", "self._log.add_missed(")],
    "forgotten-is-new": [first("marks:Marks.may_have_forgotten", "return False")],
    "forgotten-is-silent": [without("delivery:Deliveries._follow", "self._log.add_missed(")],
    "forget-open-epochs": [
        Patch("rules:Rules._tidy", "epoch.certificate.closed_before and ", ""),
        Patch("handover:Handovers.forget", "certificate.closed_before", "certificate.number"),
    ],
    "closing-ignored": [first("handover:Handovers._is_closed", "return False")],
    # The operator closes when all are `up`, so it is health that errs.
    "close-early": [Patch("health:Watch._state", "link.level", "True")],
    "origins-never-ask": [
        without("origin:Origin._sign", "self._voting.vouching.expect("),
        without("origin:Origin.resume", "self._voting.vouching.expect("),
    ],
    "deliverers-never-ask": [without("vouching:Vouching.on_decided", "self.expect(")],
    "voters-never-ask": [without("voting:Voting.cast", "self.vouching.expect(")],
    "trust-the-folder": [first("reader:Reader._doubts", "return False")],
}

# Each takes out one of the rules that keep a confirmed line from being lost or outranked.
UNDONE = {
    "turn-when-there-is-room": [
        Patch("origin:Origin.broadcast", "time = turn", "time = turn._replace(time=self._stamp(None)[1])")
    ],
    "version-without-run": [Patch("batches:version", "{header.run:016x}", "")],
    "always-informed": [first("settling:Settling._uninformed", "return")],
    "confirm-unsettled": [Patch("confirming:Confirming._lasts", "self._settling.is_settled and ", "")],
    "early-is-not-judged": [first("confirming:Confirming._judge", "return")],
    "never-suspect": [first("settling:Settling.suspect", "return")],
    "sign-at-any-place": [Patch("joining:Joining.base", "(*epoch, slot) > floor", "True")],
    "a-blocked-origin-never-asks": [first("joining:Joining.watch", "return")],
    "sign-in-a-closed-epoch": [first("settling:Settling.may_sign.fget", "return self._is_usable")],
    "any-quorum-confirms": [first("quorums:Quorums.is_lasting", "return self.is_quorum(members)")],
    "first-start-is-believed": [first("reader:Readers.doubt_first_start", "return")],
    "nobody-looks-new": [first("settling:Settling.looks_new.fget", "return False")],
    "own-clock-only": [first("settling:Settling._keep_time", "return")],
    "no-joins": [Patch("joining:Joining.base", "tuple(sorted(ready)[-MAX_JOINS:])", "()")],
    "early-fork-is-confirmed": [first("settling:Settling.disown", "return")],
    "uninformed-word-is-final": [first("positions:Word.shows_new", "return True")],
    "the-removed-have-answered": [Patch("settling:Settling.advance", "peer.is_taken", "not peer.bit")],
    "claims-stay-home": [first("claims:Claims.kept", "return []")],
    "the-removed-have-been-told": [
        Patch("settling:Settling._savers", "self._told", "certificate.index.keys()")
    ],
    "wills-stay-home": [first("wills:Wills._owe", "keys = {*keys} & {self._context.keys.public}")],
    "a-start-ends-for-good": [first("health:Watch.is_caught_up.fget", "return self.started")],
    "up-with-a-gap": [first("health:Watch.is_filling_for", "return False")],
    "new-key-overtakes": [first("succession:await_earlier_keys", "return")],
    "only-heads-are-awaited": [
        first("handover:Handovers.highest", "return [lane.state.highest] if lane.state.highest else []")
    ],
    "later-keys-are-new": [first("reader:Readers.doubt_all_keys", "return")],
    "a-skip-holds-up-later-verdicts": [first("confirming:Confirming._conclude_past_skips", "return")],
    "a-skip-undoes-a-delivery": [
        first("confirming:Confirming._has_skipped", "return ref.place <= receipt.skipped")
    ],
    "wait-for-caught-liars": [first("skipping:_caught", "return []")],
    "nothing-is-beyond-history": [first("skipping:_is_beyond_history", "return False")],
    "a-slow-holder-reverses-keys": [first("succession:_is_moving", "return False")],
    "silence-is-evidence": [first("skipping:has_evidence", "return True")],
    "skip-alone": [first("skipping:concede", "return True")],
    "one-hole-ends-a-fill": [
        Patch(
            "delivery:Deliveries._fill",
            "if self._chains.record(lane, ref):",
            "if not self._chains.record(lane, ref): break\n        else:",
        )
    ],
    "leave-at-once": [first("leaving:Leaving._awaited", "return 0")],
    "up-without-the-removed": [first("holdings:Holdings.awaited", "return []")],
    "leave-with-the-past": [Patch("bequests:Bequests._has", "self._holdings.has_past", "True")],
    "wait-for-those-that-left": [Patch("skipping:may_bequeath", "peer.is_taken or peer.liar", "False")],
    "runs-are-counted-as-one": [Patch("lane:Lane.lacks", "each > run > 0", "False")],
    "old-history-stays-home": [first("imported:Imported.on_ask", "return")],
    "totals-are-trusted": [
        Patch(
            "chains:Chains.window_start",
            "record.header.size < self._context.share",
            "record.header.size <= self._context.share",
        )
    ],
    "redialling-earns-credit": [Patch("sources:Sources.ask", "search.broken.pop(link.peer, None)", "None")],
    "rounds-without-end": [
        Patch("epochs:Epochs._sign", "epoch[1] > LAST_ROUND", "False"),
        Patch("epochs:Epochs.ask", "self.proof.epoch[1] >= LAST_ROUND", "False"),
    ],
    "files-are-not-paced": [Patch("pacing:Pacing.charge", "record.weight / _LINE_BYTES - record.count", "0")],
}
# Either half of that fix prevents the split by itself.
UNDONE["walk-past-a-skip"] = [
    *UNDONE["totals-are-trusted"],
    without("fetching:Fetching._walk", "lane.is_skipped("),
]


def _patched(method, patch):
    source = textwrap.dedent(inspect.getsource(method))
    if not patch.old:
        tree = ast.parse(source)
        tree.body[0].body[:0] = ast.parse(patch.new).body
        return ast.unparse(tree)
    if patch.old not in source:
        raise LookupError(f"{patch.method} no longer has {patch.old!r}")
    return source.replace(patch.old, patch.new)


@contextmanager
def planted(name):
    with ExitStack() as stack:
        for patch in (MUTANTS | UNDONE)[name]:
            method, defined = resolve_name(f"rbfoundry.controller.machine.{patch.method}"), {}
            exec(_patched(method, patch), method.__globals__, defined)
            stack.callback(setattr, method, "__code__", method.__code__)
            mutant = defined[method.__name__]
            method.__code__ = (mutant.fget if isinstance(mutant, property) else mutant).__code__
        yield
