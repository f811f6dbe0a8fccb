"""Bugs to plant in a copy of the checker. `python -m benchmarks.planted_bugs` tries them one at a time."""

from pathlib import Path
from typing import NamedTuple


class Plant(NamedTuple):
    name: str
    file: str
    old: str
    new: str

    def applied_to(self, package: Path) -> str:
        """The text of the file with the bug in it."""
        text = (package / self.file).read_text()
        if text.count(self.old) != 1:
            raise ValueError(f"{self.name}: {self.old!r} is in {self.file} {text.count(self.old)} times")
        return text.replace(self.old, self.new)


HEADER, SPACE, SPREAD, DECIDE, LITERAL, STORE, SEARCH = (
    f"check/native/{name}"
    for name in ("space.h", "space.c", "spread.c", "decide.c", "literal.c", "store.c", "search.c")
)
PLACEMENTS, RELEVANCE = "check/placements.py", "check/relevance.py"
PROTOCOL, NORMAL, CANONICAL = "core/protocol.py", "language/normal.py", "language/canonical.py"

PLANTS = [
    Plant("threshold-too-high", HEADER, "(threshold - 1)", "(threshold)"),
    Plant("threshold-too-low", HEADER, "(threshold - 1)", "(threshold > 1 ? threshold - 2 : 0)"),
    Plant(
        "threshold-one-liar-only",
        SPREAD,
        "size_of(choices->faulty.liars & space->channel[c].senders)",
        "size_of(first_of(choices->faulty.liars & space->channel[c].senders))",
    ),
    Plant("threshold-sender-counts-twice", SPREAD, "to &= ~other->targets[node];", ";"),
    Plant(
        "threshold-first-test-only", SPREAD, "nodes && test < rule->test + rule->tests", "test == rule->test"
    ),
    Plant(
        "threshold-ring-too-long", SPACE, "size_of(targets) < rule->next", "size_of(targets) <= rule->next"
    ),
    Plant("threshold-help-from-liars-only", SPACE, "alike[node], liars + crashes", "alike[node], liars"),
    Plant("threshold-crashers-always-heard", SPREAD, "senders & choices->correct;", "senders;"),
    Plant(
        "lock-never-contested", DECIDE, "space->has_lock[type] & look.forged.sent[type] & not_zero[type]", "0"
    ),
    Plant("lock-excuses-nothing", DECIDE, " & ~excusable(look, rule);", ";"),
    Plant(
        "lock-excuses-a-relay",
        DECIDE,
        "rule->action == SEND ? look->contested",
        "rule->action != DELIVER ? look->contested",
    ),
    Plant(
        "lock-binds-a-relay",
        SPREAD,
        "if (rule->action == SEND) firing",
        "if (rule->action != DELIVER) firing",
    ),
    Plant(
        "lock-taken-by-any-promise",
        DECIDE,
        "if (rule->action == SEND) choices->lock[0]",
        "if (rule->action != DELIVER) choices->lock[0]",
    ),
    Plant(
        "lock-ignored-by-value-1",
        DECIDE,
        "{.may_send = not_zero}",
        "{.may_send = (Nodes[]){-1, -1, -1, -1, -1}}",
    ),
    Plant(
        "lock-not-taken-by-a-relay", SPREAD, "if (rule->action == RELAY && limits.may_relay)", "if (false)"
    ),
    Plant("lock-of-a-relay-undecided", DECIDE, " || decide_lock(&look)", ""),
    Plant("lock-taken-with-no-target", SPACE, "if (!rule->targets[node]) rule->at &= ~only(node);", ""),
    Plant(
        "placement-origin-never-lies",
        PLACEMENTS,
        "for placement in partial for nodes",
        "for placement in partial if not placement[0] & ORIGIN for nodes",
    ),
    Plant("placement-always-full", "check/space.py", "model.f + 2 <= model.n", "True"),
    Plant("placement-index-too-narrow", SPACE, "(placement_count - 1) | 1", "(placement_count - 1) / 2 | 1"),
    Plant("placement-ignores-next", PROTOCOL, "if self.uses_next:", "if False:"),
    Plant("placement-ignores-senders", PROTOCOL, ", (test.senders for test in rule.tests))", ")"),
    Plant("placement-uniform-ignored", SPACE, "(space->uniform ? choices->faulty.crashers : 0)", "0"),
    Plant("symmetry-ignores-at", SPACE, "tell_apart(space->twins, space->n, rule->at);", ""),
    Plant("symmetry-ignores-to", SPACE, "tell_apart(space->twins, space->n, rule->to);", ""),
    Plant("symmetry-ignores-senders", SPACE, "tell_apart(space->twins, space->n, code[2]);", ""),
    Plant(
        "symmetry-ignores-faults",
        DECIDE,
        "(choices->correct >> node & 1 ? choices->correct : choices->faulty.crashers)",
        "~choices->faulty.liars",
    ),
    Plant("symmetry-ignores-memory", DECIDE, "choices->helped >> node & 1 ? 0 : rule->reads", "0"),
    Plant("symmetry-ignores-own-next", DECIDE, "if (rule->next || rule->ringers", "if (rule->ringers"),
    Plant("symmetry-ignores-incoming-next", DECIDE, " || rule->ringers & ~choices->faulty.liars", ""),
    Plant("symmetry-promises-for-all", DECIDE, "plane == way ? first_of(peers) : peers", "peers"),
    Plant("decisions-skip-consistency", DECIDE, "if (initial && origin_lies) emit", "if (false) emit"),
    Plant("decisions-skip-integrity", DECIDE, "if (initial && !origin_lies &&", "if (false &&"),
    Plant("decisions-skip-the-victim", DECIDE, " || decide_victim(&look)", ""),
    Plant("decisions-forget-help", DECIDE, " || decide_help(&look)", ""),
    Plant("decisions-always-withhold", DECIDE, "if (channel->given.planes) emit", "if (false) emit"),
    Plant("decisions-withhold-everything", DECIDE, "channel->cap - (last - 1)", "channel->cap"),
    Plant(
        "decisions-crashers-keep-locks",
        DECIDE,
        "open &= ~choices->helped | excusable(look, rule);",
        "open &= choices->consistency ? excusable(look, rule) : ~choices->helped;",
    ),
    Plant(
        "decisions-spread-one-pass", SPREAD, "for (bool first = true; news;", "for (bool first = true; first;"
    ),
    Plant("decisions-ring-covers-a-longer", SPACE, " && rule->next <= after->next", ""),
    Plant(
        "order-skips-a-node",
        DECIDE,
        "ORDER ? first_of(nodes) : nodes",
        "ORDER ? first_of(nodes & (nodes - 1)) : nodes",
    ),
    Plant(
        "bounds-one-delivery-is-all",
        DECIDE,
        "!(look->choices->correct & ~look->least.delivers)",
        "look->choices->correct & look->least.delivers",
    ),
    Plant(
        "bounds-help-is-obliged",
        DECIDE,
        "Limits obliged = {choices->given",
        "Limits obliged = {choices->allowed",
    ),
    Plant("bounds-help-is-absent", DECIDE, "{choices->allowed, not_one", "{choices->given, not_one"),
    Plant("bounds-skip-validity", DECIDE, "!zero && !(choices->correct & only(0))", "!zero"),
    Plant("bounds-one-node-disagrees", DECIDE, " || size_of(zero | one) < 2", ""),
    Plant("implication-ignores-outsiders", SPACE, "test->count - outsiders", "test->count"),
    Plant(
        "implication-from-a-shared-effect",
        DECIDE,
        "promised[rule->effect] & rule->alone",
        "promised[rule->effect]",
    ),
    Plant(
        "implication-despite-a-lock", DECIDE, "|= look->bound[*other]", "|= never[space->rule[*other].effect]"
    ),
    Plant("relevance-stops-early", RELEVANCE, "if matters == before:", "if True:"),
    Plant(
        "relevance-ignores-the-lock",
        RELEVANCE,
        "        if at:\n",
        "        if at and (rule.action is Action.DELIVER or rule.to & ~1):\n",
    ),
    Plant(
        "relevance-drops-unanimous-tests",
        RELEVANCE,
        "test.count <= test.senders",
        "test.count < test.senders",
    ),
    Plant("literal-send-ignores-the-lock", LITERAL, "rule->action == RELAY || !(", "true || !("),
    Plant("literal-crashers-owe-steps", LITERAL, " && choices->correct >> node & 1) final", ") final"),
    Plant("literal-liars-stay-silent", LITERAL, "value, faulty, liars, sink", "value, faulty, 0, sink"),
    Plant(
        "visited-trusts-the-hash",
        STORE,
        "if (agree(store->states.bytes + (position - 1) * width, state, NULL, width))",
        "if (true)",
    ),
    Plant(
        "visited-forgets-on-growth",
        STORE,
        "start < store->count; start += BATCH",
        "start < store->count / 2; start += BATCH",
    ),
    Plant("visited-limit-ends-quietly", STORE, "return STATE_LIMIT;", "return DONE;"),
    Plant(
        "visited-loses-frontier",
        SEARCH,
        "uint32_t *top =",
        "if (position % 7 == 6) continue; uint32_t *top =",
    ),
    Plant(
        "visited-drops-a-successor",
        SEARCH,
        "if (!stay) sink->made.used = first;",
        "if (!stay || hash_of(parent, NULL, width) % 5 == 0) sink->made.used = first;",
    ),
    Plant("visited-pause-ends-the-search", SEARCH, "status = MORE;", "break;"),
    Plant(
        "canonical-relay-is-send",
        NORMAL,
        "effects.setdefault((action, kind,",
        "effects.setdefault((Action.SEND if action is Action.RELAY else action, kind,",
    ),
    Plant("canonical-keeps-the-stronger-rule", NORMAL, "0) >= test.count for", "99) <= test.count for"),
    Plant(
        "canonical-keeps-the-weaker-test",
        NORMAL,
        "for test in sorted(tests)}",
        "for test in sorted(tests)[::-1]}",
    ),
    Plant(
        "canonical-reorders-a-ring",
        CANONICAL,
        "self.ordered = any(rule.next for rule in rules)",
        "self.ordered = False",
    ),
    Plant("canonical-key-without-the-model", CANONICAL, "fault {model.fault}", "fault {model.f}"),
]
