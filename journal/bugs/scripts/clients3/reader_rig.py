"""Builds inventories for the scripts beside this file."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

__all__ = ["PLAIN", "listing", "rig"]


def listing(title, cell, *, name="C{:03}", groups=("North",), last=""):
    rows = "".join(
        f"{group},{name.format(7 * index + i)},crash:3,90,{cell(i)}\n"
        for index, group in enumerate(groups)
        for i in range(1, 8)
    )
    return f"Group,Controller,Failure kind,Budget,{title}\n{rows}{last}"


PLAIN = listing("Make", lambda i: "SEL")
