"""Holds the rows that speak of one group against each other, where they stand in different tables."""

from functools import cache

from rbfoundry.fleet.inventory.groups import Groups
from rbfoundry.fleet.inventory.headers import VALUES
from rbfoundry.fleet.inventory.reading import OUT, Doubt, Entry, Reading, Table
from rbfoundry.fleet.sheets.grid import quoted

_NEEDED = (("size", "controller"), ("kind", "count", "crashes", "liars"), ("budget", "network"))
_RIGHT_NAME = {"NAME": "its right name, which is its own if it is a group by itself"}
_ABSENT = {"none": "that table has nothing to say of this group"}


def check_joins(tables: list[Table], groups: Groups, reading: Reading) -> None:
    """A group that only one of two joined tables has may be in the other under another name."""
    names = {table: {entry.group for entry in table.entries} for table in tables}

    @cache
    def are_joined(one: Table, other: Table) -> bool:
        """Whether they say different things of the same groups, and not the same of different groups."""
        mine, its = (table.roles.keys() & {"controller", *VALUES} for table in (one, other))
        if mine == its or "controller" in mine & its:
            return False
        are_whole = all(roles.intersection(some) for roles in (mine, its) for some in _NEEDED)
        return "controller" in mine | its or not are_whole or not names[one].isdisjoint(names[other])

    doubts = []
    is_any_sized = any(map(_is_sized, groups.values()))
    for group, entries in groups.items():
        first, own = entries[0], {entry.table for entry in entries}
        lacking = [one for one in tables if names[one] and all(are_joined(one, its) for its in own)]
        is_unsized = is_any_sized and all(one.roles.keys().isdisjoint(_NEEDED[0]) for one in own)
        if all(entry.fate == OUT for entry in entries):
            continue
        if is_unsized or any("controller" in table.roles for table in lacking):
            text = f"The group {quoted(first.name)} has requirements, but no table gives its controllers."
            reading.ask(("name", first.name), first.place(), text, _RIGHT_NAME)
            continue
        for table in lacking:
            where = table.sheet.place(table.header.number)
            text = f"The group {quoted(first.name)} is not in the table that starts at {where}."
            key = "absent", first.name, table.sheet.name or table.header.text
            doubts.append(Doubt(key, first.place(), text, _ABSENT, [group]))
    summary = "Some groups are in only one of two tables that are joined"
    reading.confirm(("names", "absent"), summary, "a table need not have every group", doubts)


def _is_sized(entries: list[Entry]) -> bool:
    return any(entry["size"] or entry["controller"] for entry in entries)


def retire_groups(groups: Groups, reading: Reading) -> None:
    """A heading that is not in service takes its rows along. Elsewhere, only the requirement may be gone."""
    for entries in groups.values():
        own = [entry for entry in entries if not entry["controller"]]
        current = {entry.table for entry in own if entry.fate != OUT}
        live = [entry for entry in entries if entry.fate != OUT]
        if gone := next((entry for entry in own if entry.table not in current), None):
            if all(entry.table is gone.table and not entry.is_active for entry in live):
                for entry in live:
                    entry.fate = OUT
            else:
                text = (
                    f"The group {quoted(gone.name)} is not in service by {gone.place()}, but has other rows."
                )
                reading.count_or_skip(("retired", gone.name), live, None, text, "")
        else:
            _ask_under_retired_headings(entries, reading)


def _ask_under_retired_headings(entries: list[Entry], reading: Reading) -> None:
    """A heading's rows reach to the next one. They may have gone with it, or serve under the current one."""
    heading = None
    for entry in entries:
        if not entry["controller"]:
            heading = entry
        elif heading and heading.table is entry.table and heading.fate == OUT != entry.fate:
            text = f"The heading of {quoted(heading.name)} in {heading.place()} is not in service, "
            text += "but has rows under it."
            reading.count_or_skip(("retired", heading.name), [entry], None, text, "")
