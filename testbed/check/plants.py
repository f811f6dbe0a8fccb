"""Bugs to plant in a copy of the checker. `benchmarks.check.planted_bugs` tries them one at a time."""

import re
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
        pattern = r"\s+".join(map(re.escape, self.old.split()))  # however its lines are broken
        planted, count = re.subn(pattern, lambda _: self.new, text)
        if count != 1:
            raise ValueError(f"{self.name}: {self.old!r} is in {self.file} {count} times")
        return planted


SPACE, SPREAD, BOUNDS, DECIDE, ORDER, EXPAND, LITERAL, STORE, SEARCH = (
    f"check/native/{name}.c"
    for name in ("space", "spread", "bounds", "decide", "order", "expand", "literal", "store", "search")
)
CIRCUIT, SWEEP = "check/native/circuit.c", "check/native/sweep.c"
PLACEMENTS, RELEVANCE = "check/placements.py", "check/relevance.py"
PROTOCOL, NORMAL, CANONICAL = "core/protocol.py", "language/normal.py", "language/canonical.py"

PLANTS = [
    Plant("threshold-too-high", SPREAD, "size_of(heard) < test->count", "size_of(heard) <= test->count"),
    Plant(
        "threshold-too-low",
        SPREAD,
        "size_of(heard) < test->count",
        "!heard || size_of(heard) < test->count - 1",
    ),
    Plant("threshold-one-liar-only", SPREAD, "liar, unsure) & ~lies)", "liar, unsure))"),
    Plant(
        "threshold-sender-counts-twice",
        SPREAD,
        "rule->targets[sender] & ~*reached",
        "rule->targets[sender]",
    ),
    Plant(
        "threshold-first-test-only",
        SPREAD,
        "test < rule->test + rule->tests",
        "test == rule->test && rule->tests",
    ),
    Plant(
        "threshold-ring-too-long", SPACE, "size_of(targets) < rule->next", "size_of(targets) <= rule->next"
    ),
    Plant(
        "threshold-help-from-liars-only",
        DECIDE,
        "test->senders & unsure_at(look->choices, rank_of(endangered))",
        "test->senders & look->choices->faulty.liars",
    ),
    Plant(
        "threshold-crashers-always-heard",
        BOUNDS,
        "ALL_NODES : choices->correct)",
        "ALL_NODES : ~choices->faulty.liars)",
    ),
    Plant(
        "lock-never-contested",
        BOUNDS,
        "space->type[type].has_lock & look->forged.sent[type] & not_zero[type]",
        "0",
    ),
    Plant("lock-excuses-nothing", BOUNDS, "& ~excusable(look, rule);", ";"),
    Plant(
        "lock-excuses-a-relay",
        BOUNDS,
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
        BOUNDS,
        "if (rule->action == SEND) choices->lock[0]",
        "if (rule->action != DELIVER) choices->lock[0]",
    ),
    Plant(
        "lock-ignored-by-value-1",
        BOUNDS,
        "{.may_send = not_zero}",
        "{.may_send = (Nodes[MAX_TYPES]){-1, -1, -1, -1, -1}}",
    ),
    Plant(
        "lock-not-taken-by-a-relay", SPREAD, "if (rule->action == RELAY && limits.may_relay)", "if (false)"
    ),
    Plant("lock-of-a-relay-undecided", ORDER, "decide_lock(look, sink) ||", ""),
    Plant("lock-taken-with-no-target", SPACE, "if (!rule->targets[node]) rule->at &= ~only(node);", ""),
    Plant(
        "placement-origin-never-lies",
        PLACEMENTS,
        "for origin in (ORIGIN, ORIGIN << MAX_NODES, 0):",
        "for origin in (ORIGIN << MAX_NODES, 0):",
    ),
    Plant("placement-always-full", "check/space.py", "model.f + 2 <= model.n", "True"),
    Plant("placement-index-too-narrow", SPACE, "(placement_count - 1) | 1", "(placement_count - 1) / 2 | 1"),
    Plant("placement-ignores-next", PROTOCOL, "if self.uses_next:", "if False:"),
    Plant("placement-ignores-senders", PROTOCOL, ", (test.senders for test in rule.tests))", ")"),
    Plant("placement-uniform-ignored", SPACE, "index < space->uniform_count", "false"),
    Plant("network-flag-ignored", PLACEMENTS, "setdefault((uniform, cut, liars", "setdefault((cut, liars"),
    Plant(
        "network-crashers-uncounted",
        PLACEMENTS,
        "for faulty in (liars, crashers)]",
        "for faulty in (liars,)]",
    ),
    Plant(
        "network-all-uniform-or-none",
        SPACE,
        "index < space->uniform_count",
        "space->uniform_count == space->placement_count",
    ),
    Plant("network-key-ignores-placements", CANONICAL, 'f"placements {self.placements}"', '"placements"'),
    Plant(
        "network-outage-takes-no-single-node",
        "core/adversary.py",
        "choices | {1 << rank for rank in ranks(term.nodes)}",
        "choices",
    ),
    Plant("symmetry-ignores-at", SPACE, "tell_apart(type->write_alike, space->n, rule->at);", ""),
    Plant("symmetry-ignores-to", SPACE, "tell_apart(type->hear_alike, space->n, rule->to);", ""),
    Plant(
        "symmetry-ignores-senders",
        SPACE,
        "write_alike[node] = type->channel[node].senders",
        "write_alike[node] = space->everyone",
    ),
    Plant(
        "symmetry-ignores-faults",
        DECIDE,
        "has(choices->correct, node) ? choices->correct : choices->faulty.crashers",
        "~choices->faulty.liars",
    ),
    Plant("symmetry-ignores-memory", DECIDE, "has(choices->helped, node) ? 0 : rule->reads", "0"),
    Plant("symmetry-ignores-own-next", DECIDE, "if (rule->next || rule->ringers", "if (rule->ringers"),
    Plant("symmetry-ignores-incoming-next", DECIDE, " || rule->ringers & ~choices->faulty.liars", ""),
    Plant("symmetry-promises-for-all", DECIDE, "plane == way ? first_of(peers) : peers", "peers"),
    Plant("symmetry-ignores-readers", DECIDE, "peers &= space->type[type].read_alike[node];", ""),
    Plant("symmetry-ignores-deliverers", SPACE, "tell_apart(space->deliver_alike, space->n, rule->at);", ""),
    Plant("symmetry-ignores-tied-writers", DECIDE, "peers &= writing_alike(space, rule, node);", ""),
    Plant(
        "decisions-skip-consistency", EXPAND, "if (initial && choices->faulty.liars & ORIGIN)", "if (false)"
    ),
    Plant("decisions-skip-integrity", EXPAND, "if (initial && integrity_is_violated(&look))", "if (false)"),
    Plant("decisions-skip-the-victim", ORDER, "decide_victim(look, sink) ||", ""),
    Plant("decisions-forget-help", ORDER, "|| decide_help(look, sink);", ";"),
    Plant("decisions-always-withhold", DECIDE, "if (channel->shared) emit", "if (false) emit"),
    Plant("decisions-withhold-everything", DECIDE, "allowed & ~first_few(faulty, last - 1)", "allowed"),
    Plant(
        "decisions-crashers-keep-locks",
        DECIDE,
        "open & (~choices->helped | excusable(look, rule));",
        "open & (choices->consistency ? excusable(look, rule) : ~choices->helped);",
    ),
    Plant("decisions-spread-one-pass", SPREAD, "had_mail = has_mail;", "had_mail = 0;"),
    Plant("decisions-ring-covers-a-longer", SPACE, " && rule->next <= after->next", ""),
    Plant(
        "order-skips-a-node",
        DECIDE,
        "ORDER ? first_of(nodes) : nodes",
        "ORDER ? first_of(nodes & (nodes - 1)) : nodes",
    ),
    Plant(
        "bounds-one-delivery-is-all",
        BOUNDS,
        "!(look->choices->correct & ~look->least.delivers)",
        "look->choices->correct & look->least.delivers",
    ),
    Plant(
        "bounds-help-is-obliged", BOUNDS, ".help = &look->choices->given", ".help = &look->choices->allowed"
    ),
    Plant(
        "bounds-help-is-absent", BOUNDS, ".help = &look->choices->allowed", ".help = &look->choices->given"
    ),
    Plant("bounds-skip-validity", BOUNDS, "!(look->choices->correct & ORIGIN) &&", ""),
    Plant("bounds-one-node-disagrees", BOUNDS, "|| size_of(zero | one) < 2", ""),
    Plant("implication-ignores-outsiders", SPACE, "test->count - outsiders", "test->count"),
    Plant(
        "implication-from-a-shared-effect",
        BOUNDS,
        "promised[rule->effect] & rule->alone",
        "promised[rule->effect]",
    ),
    Plant(
        "implication-despite-a-lock", BOUNDS, "|= look->bound[other]", "|= never[space->rule[other].effect]"
    ),
    Plant("relevance-stops-early", RELEVANCE, "if followed == before:", "if True:"),
    Plant(
        "relevance-ignores-the-lock",
        RELEVANCE,
        "if at:",
        "if at and (rule.action is Action.DELIVER or rule.to & ~1):",
    ),
    Plant(
        "relevance-drops-unanimous-tests",
        RELEVANCE,
        "test.count <= test.senders",
        "test.count < test.senders",
    ),
    Plant("literal-send-ignores-the-lock", LITERAL, "rule->action == RELAY || !(", "true || !("),
    Plant("literal-crashers-owe-steps", LITERAL, "sink) && has(choices->correct, node))", "sink))"),
    Plant("literal-liars-stay-silent", LITERAL, "choices->sources[value], sink", "0, sink"),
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
    Plant("canonical-keeps-the-stronger-rule", NORMAL, "0) >= t.count for", "99) <= t.count for"),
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
    Plant(
        "canonical-prunes-a-tie",
        "core/labelling.py",
        "heapq.heappush(waiting, (child.certificate,",
        "any(one[0] == child.certificate for one in waiting) or heapq.heappush(waiting, (child.certificate,",
    ),
    Plant(
        "rivalry-never-happens",
        DECIDE,
        "emit_flipped(look->space, sink, look->state, field, RIVALLED, 1);",
        "",
    ),
    Plant(
        "rivalry-always-happens",
        DECIDE,
        "emit_flipped(look->space, sink, look->state, field, UNRIVALLED, 1);",
        "",
    ),
    Plant(
        "rivalry-needs-two-locks",
        BOUNDS,
        "if (!look->contested[type]) return",
        "if (size_of(look->contested[type]) < 2) return",
    ),
    Plant("merging-keeps-the-last-targets", RELEVANCE, "targets.get(rank, 0) | rule.to", "rule.to"),
    Plant("merging-joins-rings", RELEVANCE, "to=rule.to if rule.next else 0", "to=0"),
    Plant(
        "sweep-only-promises",
        SWEEP,
        "never | (answer == NEVER ? asked : 0)",
        "answer == NEVER ? ~(Wires)0 : never",
    ),
    Plant(
        "sweep-lock-excuses-nothing",
        SWEEP,
        "batch->fate[NEVER][wire] & ~batch->contested[wire]",
        "batch->fate[NEVER][wire]",
    ),
    Plant(
        "sweep-relay-obeys-the-lock", CIRCUIT, "if (rule->action == SEND) circuit->sends", "circuit->sends"
    ),
    Plant("sweep-relay-takes-the-lock", SWEEP, "lock & circuit->sends", "lock"),
    Plant("sweep-helps-only-32-counters", CIRCUIT, "message[index] = 1", "message[index] = index < 32"),
    Plant("sweep-asks-only-64-wires", SWEEP, "if (asked[first + lane", "if (!first && asked[first + lane"),
    Plant("sweep-repeats-64-answers", SWEEP, "answers[fate][lane] >> first", "answers[fate][lane]"),
    Plant(
        "sweep-help-is-obliged",
        SWEEP,
        "0, choices->helped, NULL, batch->contested",
        "0, ALL_NODES, NULL, batch->contested",
    ),
    Plant("sweep-always-some-help", SWEEP, "*help = gate->help;", "*help = gate->help + (gate->helps > 1);"),
    Plant(
        "sweep-crashers-give-no-help",
        CIRCUIT,
        "else if (!(gate->hears & circuit->of_type[type] & circuit->gate[sender].own))",
        "else",
    ),
    Plant(
        "sweep-second-look-without-help",
        SWEEP,
        "if (suits && !has(helped, node)) add_suited",
        "if (false) add_suited",
    ),
    Plant("sweep-second-look-starves-the-untried", SWEEP, "0, ~circuit->tried, batch->suits", "0, 0, NULL"),
    Plant("sweep-skips-validity", SWEEP, "if (!(choices->correct & ORIGIN)) *alive", "*alive"),
    Plant(
        "sweep-is-not-uniform",
        SWEEP,
        "batch->most.delivers, choices->counted",
        "batch->most.delivers, choices->correct",
    ),
    Plant(
        "sweep-stops-after-one-pass", SWEEP, "EACH (receiver, news ? circuit->live : 0)", "EACH (receiver, 0)"
    ),
    Plant(
        "sweep-too-large-is-clean",
        SWEEP,
        "|| !circuit.wires) return false",
        "|| !circuit.wires) return circuit.wires > 0",
    ),
    Plant("sweep-too-long-is-clean", SWEEP, "> MAX_WAITING) return false", "> MAX_WAITING) return true"),
]

HEADER, ADVERSARY, SHAPES = "check/native/space.h", "core/adversary.py", "core/shapes.py"
UNSURE, FAULTY = "unsure_at(choices, node)", "~choices->correct"

PLANTS += [
    Plant("cut-ignored", HEADER, "choices->cut.partners[node] : 0", "0 : 0"),
    Plant("cut-messages-are-sure", BOUNDS, f"ALL_NODES : ~{UNSURE};", "ALL_NODES : choices->correct;"),
    Plant(
        "cut-messages-never-come",
        SPREAD,
        "rule->targets[sender] & ~*reached",
        "rule->targets[sender] & ~*reached & ~(unsure_at(choices, sender) & choices->correct)",
    ),
    Plant(
        "cut-messages-count-as-their-senders",
        SPREAD,
        "choices->correct & ~choices->severed;",
        "choices->correct;",
    ),
    Plant("cut-lies-take-no-place", SPREAD, f"type, {UNSURE});", f"type, {FAULTY});"),
    Plant("cut-ends-are-peers", DECIDE, "EACH (end, choices->severed)", "EACH (end, 0)"),
    Plant(
        "cut-planes-are-the-faulty-nodes",
        DECIDE,
        "size_of(unsure_at(look->choices, rank_of(nodes)) &",
        "size_of(~look->choices->correct &",
    ),
    Plant(
        "cut-messages-are-not-held-back",
        DECIDE,
        "sender, unsure_at(look->choices, node));",
        "sender, ~look->choices->correct);",
    ),
    Plant(
        "cut-channels-are-not-asked",
        DECIDE,
        "& unsure_at(look->choices, rank_of(endangered))",
        "& ~look->choices->correct",
    ),
    Plant(
        "cut-sweep-tries-no-cut-message",
        CIRCUIT,
        f"list_helps(space, {UNSURE},",
        f"list_helps(space, {FAULTY},",
    ),
    Plant(
        "cut-sweep-least-hears-all", SWEEP, f"circuit->live : ~{UNSURE}", "circuit->live : choices->correct"
    ),
    Plant("cut-sweep-helps-come-on-top", SWEEP, f"least.sent, ~{UNSURE}", "least.sent, choices->correct"),
    Plant("cut-literal-owes-all", LITERAL, f"value, ~{UNSURE}, 0, sink", "value, choices->correct, 0, sink"),
    Plant("cut-left-out-of-the-accounts", SEARCH, "EACH (node, choices.severed)", "EACH (node, 0)"),
    Plant("cut-placements-merged", PLACEMENTS, "(uniform, cut, liars", "(uniform, bool(cut), liars"),
    Plant("cut-circuits-count-once-more", ADVERSARY, "circuits <= most]", "circuits < most]"),
    Plant(
        "cut-terms-do-not-add-up",
        ADVERSARY,
        "sum(term.most for term in terms)",
        "max((term.most for term in terms), default=0)",
    ),
    Plant("cut-routes-outlast-their-site", ADVERSARY, "grown[cut | routed] |=", "grown[cut] |="),
    Plant("cut-routes-outlast-a-span", "core/link_entries.py", "carried[hop] |= owned", "pass"),
    Plant("cut-covered-by-a-threshold", ADVERSARY, "not self.cuts_links and all(", "all("),
    Plant("cut-left-out-of-the-key", SHAPES, "cut: moved(cut, new_ranks)", "cut: 0"),
    Plant("cut-ends-are-twins", SHAPES, "by_cut.get(swapped(cut, low, high), set())", "numbers"),
    Plant("cut-replayer-owes-all", "core/replay.py", "& ~partners(self.cut, rank)", ""),
    Plant("cut-replayer-takes-any", "core/replay.py", "mask(crashers), pairs_of(cut))", "mask(crashers))"),
    Plant("cut-steps-ignore-it", "language/cost.py", "& ~cut.get((rank, members[receiver][0]), 0)", ""),
    Plant("cut-steps-share-an-inbox", "language/cost.py", "if cut: # An end", "if False:  # An end"),
    Plant("cut-delay-ignores-it", "language/tariff.py", "& ~self._cut.get((rank, receiver), 0)", ""),
]

PLANTS += [
    Plant("signed-ignored", SPACE, "space->is_signed &&", "false &&"),
    Plant("signed-always", SPACE, "space->is_signed &&", ""),
    Plant("signed-origin-signs-one-value", SPACE, "&& !(liars & ORIGIN) ?", "?"),
    Plant(
        "signed-liars-are-silent", SPREAD, "liars = choices->sources[value]", "liars = choices->sources[1]"
    ),
    Plant(
        "signed-crasher-signs-twice",
        SPACE,
        "!(liars & ORIGIN) ?",
        "!((liars | choices->faulty.crashers) & ORIGIN) ?",
    ),
    Plant("signed-sweep-has-no-lies", SWEEP, "&& choices->sources[value] ?", "&& choices->sources[1] ?"),
    Plant("signed-literal-forges", LITERAL, "choices->sources[value]", "liars"),
    Plant(
        "signed-left-out-of-the-key",
        CANONICAL,
        "graph.certificate(labels), protocol.signed)",
        "graph.certificate(labels))",
    ),
    Plant("signed-not-printed", "language/printer.py", '["signed"] * protocol.signed', "[]"),
    Plant("signed-replayer-forges", "core/replay.py", "and self.is_signed and", "and False and"),
    Plant(
        "signed-trace-drops-the-origin",
        "check/witness.py",
        "{0} if self.outline.protocol.signed else set()",
        "set()",
    ),
    Plant("signed-floods-without-the-origin", "language/cost.py", "ORIGIN if protocol.signed else 0", "0"),
]
