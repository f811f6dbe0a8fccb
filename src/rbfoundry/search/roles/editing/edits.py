"""Names the edits that turn a screened candidate into a neighbour, and applies them to a whole batch at once.

An edit names a rule and a kind of change; the details are drawn at random. Which edit suits which candidate
is the policy's business.
"""

from collections.abc import Callable
from itertools import product

import numpy as np

from rbfoundry.search.roles import rows
from rbfoundry.search.roles.editing import role_edits, rule_edits
from rbfoundry.search.roles.editing.site import Site
from rbfoundry.search.roles.rows import ACTION, Dice, Entries, Ints
from rbfoundry.search.roles.sampler import Sampler


def _product(*choices: tuple[str, ...]) -> tuple[str, ...]:
    """Names for every combination, the last choice varying fastest."""
    return tuple(map(" ".join, product(*choices)))


_SETS = ("at", "to", "senders")
_REGROUPINGS = ("drop a role from", "add a role to", "drop the victim from", "add the victim to")
_DIFFERENCES = (
    "count +1",
    "count -1",
    "fewer targets",
    "new trigger",
    "borrowed trigger",
    "own targets",
    "later targets",
)
_FAMILIES: tuple[tuple[Callable[[Site], None], tuple[str, ...]], ...] = (
    (rule_edits.recount, ("count +1", "count -1", "count +2", "count -2")),
    (role_edits.regroup, _product(_REGROUPINGS, _SETS)),
    (role_edits.resize, _product(("by one,", "by some,"), ("shrink", "grow"), ("at", "senders"))),
    (role_edits.split_role, _product(("split one node from", "split some nodes from"), _SETS)),
    (rule_edits.reshape, ("delete", "send or relay", "next +1", "next -1", "next on or off")),
    (rule_edits.rewrite, _product(rule_edits.PARTS, ("anew", "added"))),
    (role_edits.split_rule, _product(("own rule with", "one node's rule with"), _DIFFERENCES)),
    (rule_edits.restage, ("insert a message", "add a message")),
    (rule_edits.pass_on, ("pass it on", "pass it on sooner", "pass it on to a few")),
    (rule_edits.bypass, ("skip a message",)),
    (rule_edits.merge_types, ("send what is read", "relay what is read", "merge two types")),
    (role_edits.recast_origin, ("the origin listens like a role", "the origin acts like a role")),
)
NAMES = tuple(name for _, names in _FAMILIES for name in names)
_FIRST_OF_FAMILY = np.cumsum([0] + [len(names) for _, names in _FAMILIES])


def apply(entries: Entries, slots: Ints, edits: Ints, dice: Dice, sampler: Sampler) -> None:
    """Make edit `edits[i]` to rule `slots[i]` of each screened entry, in place. They need screening again."""
    order = np.argsort(edits, kind="stable")
    batch, slots, edits, each = rows.take(entries, order), slots[order], edits[order], np.arange(len(order))
    batch["rules"][:, :, ACTION] = batch["pruned"][:, :, ACTION]
    lines, pruned = batch["rules"][each, slots], batch["pruned"][each, slots]
    bounds = np.searchsorted(edits, _FIRST_OF_FAMILY).tolist()
    for family, (edit, _) in enumerate(_FAMILIES):
        part = slice(bounds[family], bounds[family + 1])
        if part.start < part.stop:
            variant = edits[part] - _FIRST_OF_FAMILY[family]
            edit(Site(batch[part], slots[part], lines[part], pruned[part], variant, dice, sampler))
    batch["rules"][each, slots] = lines
    rows.put(entries, order, batch)
