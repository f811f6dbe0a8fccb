"""Counts a group's controllers: on rows of their own, several to a cell, or as a stated number."""

import re
from collections import Counter

from rbfoundry.core.model import MAX_NODES
from rbfoundry.fleet.cells import UNIT, Unreadable, whole_number
from rbfoundry.fleet.columns import letter
from rbfoundry.fleet.entries import NO_NAME, Entry, Listing, Unsettled, shape
from rbfoundry.fleet.remarks import TALLY
from rbfoundry.fleet.sheets import fold
from rbfoundry.fleet.titles import REMARKS, plain_name, ranks

_RANGE = re.compile(
    r"\.\.|\d (to|through|thru) |^(?P<stem>.*\D)\d+ ?[-\u2013] ?(?P=stem)\d+$|\(x ?\d+\)|\(\d+ ?x\)|\xd7"
)
_FULL_RANGE = re.compile(r"(.*\D)(\d{1,6})(?: ?(?:[-\u2013]|\.\.+) ?| (?:to|through|thru) )\1(\d{1,6})")
_TIMES = re.compile(r" x ?\d$|^\d ?x ")
_ONE_WORD = re.compile(r"[\w.-]+")
_JOINT = re.compile(r" ?([,;/&+|]| and ) ?")
_ABBREVIATION = re.compile(r"(?<![\w-])([a-z])[/&]([a-z])(?= \w)")  # "I/O unit", "P&C 2"
_VOLTAGES = re.compile(r"(?<![\w-])(?:[\d.]+ ?(?:kv)? ?/ ?)+(?=[\d.]+ ?k?v\b)")  # a transformer's "132/33 kV"
_WHERE = re.compile(
    r"(bay|rack|panel|slot|cabinet|cubicle|room|floor|row|shelf|hut|building|feeder|line|site)\b[ -]?\w*"
)
_INTERFACE = re.compile(
    r"(?:(?<=\d)[\W_]+|(?<=\w) ?[(\[]|(?<=\w)[\W_]+(?=lan|eth|interface|prp|wan|mgmt))"
    r"(?:(?:lan|eth(?:ernet)?|nic|port|interface|net|prp|channel)"
    r"[ _-]?(?:\d\d?|[ab])|wan|mgmt)\W*$"
)
_NO_IDENTITY = re.compile(r".*\b(date|updated|modified|seen|checked|exported|time|timestamp|source)\b.*")
_ROW_NUMBER = re.compile(r"|number|n|(s |sr |sl )?no|nr|row( number)?|item( no)?|index|line|seq")


def size_cell(cell: str) -> int:
    """A number, or the controllers' names in one cell."""
    names = {part.strip() for part in _JOINT.split(fold(cell))[::2]} - {""}
    if len(names) == 1 and len(words := set(fold(cell).split())) > 1 and len(set(map(shape, words))) == 1:
        names = words
    each = [one for name in sorted(names) for one in _spelled_out(name, names)]
    if len(names := set(each)) < len(each):
        raise Unreadable("has ranges that overlap; list each, or give a size")
    if len(names) > 1 and all(re.fullmatch(r"[^\W\d][\w-]*\d\w*", name) for name in names):
        return len(names)
    return whole_number(cell)


def _spelled_out(name: str, names: set[str]) -> list[str]:
    """Each name of "C1-C4". "C1-4" and "T1A-T1E" may be names too."""
    if (ends := _FULL_RANGE.fullmatch(name)) and 0 < int(ends[3]) - int(ends[2]) < MAX_NODES:
        return [f"{ends[1]}{number:0{len(ends[2])}}" for number in range(int(ends[2]), int(ends[3]) + 1)]
    left, _, right = name.rpartition("-")
    if len(names) > 1 and "9" in shape(left) and "9" in shape(right):
        is_longer = any(other.count("-") < name.count("-") for other in names)
        rises = right.isdigit() and int(right[:9]) > int(re.findall(r"\d{1,9}", left)[-1])
        is_alike = rises or re.sub(r"\d.*", "", left) == re.sub(r"\d.*", "", right)
        if ends or is_longer or (is_alike and sum(one.startswith(f"{left}-") for one in names) < 2):
            raise Unreadable(f'has "{name}", which may be a range; list each, or give a size')
    return [name]


def count_listed(entries: list[Entry], stated: int | None, notes: list[str]) -> int | None:
    """The different controllers that a group's member rows name, or None if they do not list any."""
    if not entries or (stated is not None and len({entry.row.cells for entry in entries}) == 1):
        return None  # one row for the group, whatever its controller column says
    texts = {fold(entry["controller"]) for entry in entries}
    shapes = Counter(map(shape, texts))
    seen: dict[tuple[str, ...], list[Entry]] = {}
    count = 0
    for entry in entries:
        cell, text = entry["controller"], fold(entry["controller"])
        if text == "na" or NO_NAME.fullmatch(text):
            raise Unsettled(f"{entry.place} names no controller, so the group's size is not known")
        if TALLY.fullmatch(text) and int(text.split()[0]) == len(texts) - 1 > 1 and shapes[shape(text)] == 1:
            notes.append(f'{entry.place} ("{cell}") is left out as a total')
            continue
        if (
            _RANGE.search(text)
            or _TIMES.search(cell)
            or TALLY.fullmatch(text)
            or _is_short_range(text, texts)
        ):
            raise Unsettled(f'{entry.place}: "{cell}" reads as a range; list each, or give a size')
        if text.isdigit() and _may_be_a_total(entry, entries, count):
            raise Unsettled(f'{entry.place}: "{cell}" may be a total, not a controller')
        for name in _names(entry, texts, shapes):
            words = tuple(word.lstrip("0") for word in re.findall(r"\d+|[^\W\d_]+|[+']", name)) or (name,)
            earlier = seen.setdefault(words, [])
            if all(_is_another(entry, other, name, len(earlier)) for other in earlier):
                count += 1
            else:
                notes.append(f'{entry.place} repeats "{cell}" of {earlier[0].place}: counted once')
            earlier.append(entry)
    if count == len(seen):
        _require_one_list(list(seen.values()))
    _require_no_interfaces(entries)
    return count


def _require_one_list(rows_by_name: list[list[Entry]]) -> None:
    """An export may hold the group as it was on several dates, and a swapped controller under both names."""
    repeated = [rows for rows in rows_by_name if len(rows) > 1]
    if not (len(repeated) > 1 and 4 * len(repeated) > len(rows_by_name) > len(repeated)):
        return
    lone = next(rows[0] for rows in rows_by_name if len(rows) == 1)
    for column in lone.layout.unread:
        values = [{entry.row.cell(column) for entry in rows} for rows in repeated]
        if len(lists := set.intersection(*values)) > 1 and all(
            rows[0].row.cell(column) in lists for rows in rows_by_name
        ):
            raise Unsettled(
                f'the group is listed once for each "{lone.layout.header.cell(column)[:40]}", and '
                f'"{lone["controller"]}" in {lone.place} only once; keep one of the lists'
            )


def _require_no_interfaces(entries: list[Entry]) -> None:
    """Such as "RTU-1 (LAN A)" beside "RTU-1 (LAN B)"."""
    first: dict[str, Entry] = {}
    devices = [_INTERFACE.sub("", fold(entry["controller"])) for entry in entries]
    for entry, device in zip(entries, devices, strict=True) if len(set(devices)) > 1 else ():
        other = first.setdefault(device, entry)
        if fold(other["controller"]) != fold(entry["controller"]):
            raise Unsettled(
                f'"{other["controller"]}" in {other.place} and "{entry["controller"]}" in {entry.place} '
                "may be two ports of one controller; keep one row for each controller, or name them apart"
            )


def _is_short_range(text: str, texts: set[str]) -> bool:
    """Such as "C6-8" among "C4" and "C5"."""
    ends = re.fullmatch(r"(\D+)(\d{1,6}) ?[-\u2013] ?(\d{1,6})", text)
    if not ends or int(ends[2]) >= int(ends[3]) or f"{ends[1]}{ends[2]}" in texts:
        return False
    return 2 * sum(other.removeprefix(ends[1]).isdigit() for other in texts) >= len(texts)


def _may_be_a_total(entry: Entry, entries: list[Entry], above: int) -> bool:
    """A number that counts the other rows, and is unlike them."""
    cell = entry["controller"]
    if cell not in (str(above), str(len(entries) - 1)) or len(entries) < 3:
        return False
    others = [other for other in entries if other is not entry]
    is_alike = any(one["controller"].isdigit() and len(one["controller"]) <= len(cell) + 1 for one in others)
    return not is_alike or any(
        not entry.row.cell(column) and all(other.row.cell(column) for other in others)
        for column in entry.layout.valued
    )


def _is_another(entry: Entry, other: Entry, name: str, repeats: int) -> bool:
    """For two rows with one name. Only rows that agree on the device are one controller."""
    differing = _differences(entry, other, repeats)
    titles = [entry.layout.header.cell(column) for column in differing]
    if entry.layout.overrides.get("region") == "none" and any("region" in ranks(one) for one in titles):
        return True  # The engineer has said that the group spans these places.
    if fold(entry["controller"]) != fold(other["controller"]):
        if name == fold(entry["controller"]) and "" != entry["address"] != other["address"] != "":
            return True  # "C-1" and "C01", each with an address of its own
        raise Unsettled(
            f'{entry.place} shares "{name}" with {other.place}; give each controller its own row and name'
        )
    if re.fullmatch(r"\d[.,]?\d*e\+\d+", name):
        raise Unsettled(
            f'{entry.place}: "{entry["controller"]}" is a long number that has lost its last digits; '
            "save that column as text"
        )
    if differing:
        raise Unsettled(
            f'{other.place} and {entry.place} both name "{entry["controller"]}", but differ under '
            f'"{titles[0]}"; keep one row, name them apart, '
            f"or pass --column controller={letter(differing[0])}"
        )
    return False


def _differences(entry: Entry, other: Entry, repeats: int) -> list[int]:
    """The columns about the device that both rows fill, and fill differently."""
    layout = entry.layout
    theirs = dict(zip(map(fold, other.layout.header.cells), other.row.cells, strict=False))
    columns = [
        *(one for role in ("address", "port") for one in layout.candidates.get(role, ())),
        *layout.unread,
    ]
    differing = []
    for column in [*columns, *layout.places]:
        title, cell = layout.header.cell(column), entry.row.cell(column)
        its = other.row.cell(column) if other.layout is layout else theirs.get(fold(title), "")
        name = plain_name(title)
        if _ROW_NUMBER.fullmatch(name) and cell.isdigit():
            tells = repeats > 1  # A row that is entered twice gets a new number, but seldom three times.
        else:
            tells = not (REMARKS.fullmatch(name) or _NO_IDENTITY.fullmatch(name)) or "description" in name
        if tells and cell and its and fold(cell) != fold(its):
            differing.append(column)
    return differing


def _names(entry: Entry, texts: set[str], shapes: Counter[str]) -> list[str]:
    """Both "C1/C2" and "east, west" are two controllers, and "Relay 1, bay 2" is one."""
    text = fold(entry["controller"])
    if _ONE_WORD.fullmatch(text):
        return [text]
    lines = [fold(line) for line in entry.row.lines(entry.layout.candidates["controller"][0])]
    pieces = _JOINT.split(_ABBREVIATION.sub(r"\1\2", _VOLTAGES.sub("", text)))
    parts, joints = [part.strip() for part in pieces[::2] if part.strip()], set(pieces[1::2])
    is_like_most = 2 * shapes[shape(text)] > len(texts) > 1
    if len(parts) < 2:  # A line break or a space parts names only if each part could be one.
        parts = lines if len(lines) > 1 else text.split()
        are_names = [
            re.search(r"\d", part)
            and re.search(r"[^\W\d]", part)
            and (len(lines) > 1 or shape(part) in shapes)
            for part in parts
        ]
        are_listed = len(lines) > 1 and (len(texts) == 1 or all(shape(part) in shapes for part in parts))
        if len(parts) < 2 or not (all(are_names) or are_listed):
            return [text]
    stems = {re.sub(r"\d+|(?<=[\d _-])[a-z]$", "", part) for part in parts}
    is_list = joints <= {",", ";"} and bool(joints or len(lines) > 1)
    if (len(stems) == 1 and re.search(r"[^\W\d]", min(stems))) or (is_list and len(texts) == 1):
        return list(dict.fromkeys(parts))
    if sum(not _WHERE.fullmatch(part) for part in parts) < 2:
        return [text]
    is_tight = joints and is_list and " " not in "".join(parts)
    known = {re.sub(r"\d+", "", other) for other in texts}
    if is_tight and (not re.search(r"\d", text) or all(re.sub(r"\d+", "", part) in known for part in parts)):
        return list(dict.fromkeys(parts))
    is_custom = (
        is_like_most or 2 * sum(all(joint in one for joint in joints) for one in texts) > len(texts) > 1
    )
    is_pair = sum(bool(re.match(rf"{UNIT}(?![a-z])", part)) for part in parts) > 1
    if is_custom and (joints or is_like_most) and not is_pair and not is_tight:
        return [text]
    raise Unsettled(
        f'{entry.place}: "{entry["controller"][:60]}" may be one controller or several; '
        "give each a row and a plain name"
    )


def require_one_statement(entries: list[Entry], size: int, is_each_rows_own: bool = False) -> None:
    """Two rows that each give a size may be two parts of the group, or two groups with one name."""
    rows = {tuple(map(fold, entry.row.cells)): entry for entry in entries if entry["size"]}
    requirements = {(fold(entry["kind"]), entry["count"]) for entry in rows.values()}
    if len(rows) > len(requirements) and (is_each_rows_own or len(rows) != size):
        one, other, *_ = rows.values()
        raise Unsettled(
            f"{one.place} and {other.place} differ, and each gives a size of {size}; "
            "keep one row for the group, or tell two groups apart with --column region=NAME"
        )


def shared_controllers(listings: list[Listing]) -> list[str]:
    """Notes on controllers in two groups, unless the file numbers its controllers within each group."""
    homes: dict[str, tuple[Listing, Entry]] = {}
    notes: dict[str, str] = {}
    for listing in listings:
        for entry in listing.entries:
            if name := fold(entry["controller"]):
                home, first = homes.setdefault(name, (listing, entry))
                if home is not listing and name not in notes:
                    notes[name] = (
                        f'"{first["controller"]}" is in two groups, in {first.place} and {entry.place}, '
                        "and is counted in each"
                    )
    return [] if 4 * len(notes) > len(homes) else list(notes.values())
