"""Casts doubt on a name that two regions or two sites may each use for a group of their own."""

import re
from collections import Counter
from collections.abc import Callable
from itertools import pairwise

from rbfoundry.fleet.entries import Entry, Listing
from rbfoundry.fleet.sheets import fold
from rbfoundry.fleet.titles import REGION, SITE, plain_name

_WHOLE_GROUP = 4  # controllers in one place that could survive a liar by themselves


def doubt_reused_names(listings: list[Listing], fewest: Callable[[Listing], int], notes: list[str]) -> None:
    """`fewest` gives the smallest group that could survive what a listing asks for."""
    spread = [(listing, *split) for listing in listings for split in _splits(listing)]
    # A place with too few controllers for a group of its own shows that groups span places in this fleet.
    spanning = Counter(title for listing, title, parts in spread if min(map(len, parts)) < fewest(listing))
    for listing, title, parts in spread:
        is_region, is_site = (bool(re.match(kind, plain_name(title))) for kind in (REGION, SITE))
        sizes = sorted(len({fold(entry["controller"]) for entry in part}) for part in parts)
        layout = parts[0][0].layout
        if not parts[0][0]["controller"]:
            are_several = sum(any(entry["size"] for entry in part) for part in parts) > 1
        elif any(entry["size"] == str(sum(sizes)) for entry in listing.entries):
            continue
        elif "region" in layout.overrides or not (is_region or is_site or title == layout.chosen["region"]):
            are_several = sizes[-2] >= _WHOLE_GROUP
        else:
            could_each_be_one = (
                is_site and sizes[0] >= fewest(listing) and 4 * spanning[title] < len(listings)
            )
            are_several = (
                sizes[-2] >= _WHOLE_GROUP
                or sum(sizes) > len({fold(entry["controller"]) for part in parts for entry in part})
                or (sizes[0] > 1 and (is_region or could_each_be_one or _stand_apart(parts)))
            )
        advice = f'pass --column region="{title}" if these are two groups, or --column region=none if one'
        if are_several:
            places = " and ".join(f'"{part[0].places[title]}" in {part[0].place}' for part in parts[:2])
            listing.doubts.append(f"this name is used under {places}; {advice}")
        elif sizes[0] > 1:
            cited = f'"{listing.name}" in {listing.entries[0].place}'
            notes.append(f"{cited} is read as one group across several places; {advice}")


def _splits(listing: Listing) -> list[tuple[str, list[list[Entry]]]]:
    """The group's rows by place, for each column in which it has more than one."""
    by_title: dict[str, dict[str, list[Entry]]] = {}
    for entry in listing.members or listing.entries:
        if entry.layout.overrides.get("region") != "none":
            for title, place in entry.places.items():
                if place:
                    by_title.setdefault(title, {}).setdefault(fold(place), []).append(entry)
    return [(title, list(parts.values())) for title, parts in by_title.items() if len(parts) > 1]


def _stand_apart(parts: list[list[Entry]]) -> bool:
    """Whether each place's rows are together, with other rows between the places."""
    spans = [(part[0].row.number, part[-1].row.number, len(part)) for part in parts]
    return all(last - first < rows for first, last, rows in spans) and all(
        other[0] > one[1] + 1 for one, other in pairwise(spans)
    )
