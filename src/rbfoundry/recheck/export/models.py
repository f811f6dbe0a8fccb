"""Renders a protocol as Promela and TLA+, from the re-checker's reading of its text."""

from pathlib import Path

import jinja2

from rbfoundry.recheck.reader import MAX_NODES, Faults, Listed, Rule, is_signed, paired_with, ranks, read


def _promela_set(mask: int) -> str:
    return "(" + ("|".join(f"B({rank})" for rank in ranks(mask)) or "0") + ")"


def _tla_set(mask: int) -> str:
    return "{" + ", ".join(map(str, ranks(mask))) + "}"


def _tla_pairs(pairs: int) -> str:
    sets = {1 << node | 1 << other for node in range(MAX_NODES) for other in ranks(paired_with(pairs, node))}
    return "{" + ", ".join(map(_tla_set, sorted(sets))) + "}"


def _targets(rule: Rule) -> dict[int, int]:
    """The nodes that run a rule, grouped by where they send."""
    groups: dict[int, int] = {}
    for node in ranks(rule.at if rule.targets else 0):
        groups[rule.targets[node]] = groups.get(rule.targets[node], 0) | 1 << node
    return groups


TEMPLATES = jinja2.Environment(
    loader=jinja2.FileSystemLoader(Path(__file__).parent),
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
    keep_trailing_newline=True,
)
TEMPLATES.filters.update(
    promela_set=_promela_set,
    tla_set=_tla_set,
    tla_pairs=_tla_pairs,
    targets=_targets,
    paired_with=paired_with,
)


def model_files(text: str, n: int, faults: Faults | Listed) -> dict[str, str]:
    """By file name: both models, TLC's settings, and a script that runs Spin and reads its report."""
    rules = read(text, n, faults)
    named = [kind for rule in rules for kind in (*(test.type for test in rule.tests), rule.type) if kind]
    types = list(dict.fromkeys(named)) or ["UNUSED"]
    placements = faults.placements if isinstance(faults, Listed) else ()
    cuts = {cut: number for number, cut in enumerate([0, *sorted(faults.cuts)])}
    return {
        name: TEMPLATES.get_template(f"{name}.j2").render(
            n=n,
            faults=faults,
            placements=placements,
            cuts=cuts,
            rules=rules,
            types=types,
            signed=is_signed(text),
        )
        for name in ("protocol.pml", "run-spin.sh", "Broadcast.tla", "Broadcast.cfg")
    }
