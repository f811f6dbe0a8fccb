"""Rewrites a worksheet's cells in the forms that Calamine reads. It takes others for blanks, silently."""

import re
from xml.etree.ElementTree import Element, SubElement, fromstring, tostring

_UNUSUAL = [
    re.compile(pattern)
    for pattern in (
        rb"""inlineStr["'][^>]*+(?<!/)>(?!\s*<(\w+:)?is>\s*<(?!/))""",  # The text is not in <is><t>.
        rb"is>(?<=[/:]is>)(?!\s*</)(?!\s*<(\w+:)?[tr][ >/])",  # Something follows it.
        rb"""t=["']s["'][^>]*+(?<!/)>(?!\s*<(\w+:)?v>\d+<)""",  # A shared text has no plain number.
        rb"<!|<\?(?!xml )",  # A comment, a CDATA section or an instruction may interrupt a value.
        rb"v>[^<&]*+&#",  # A value has a character reference.
    )
]


def with_usual_cells(xml: bytes) -> bytes:
    """Raises ValueError for a cell whose value cannot be told. Other parts of a workbook are left alone."""
    if b"sheetData" not in xml or not any(pattern.search(xml) for pattern in _UNUSUAL):
        return xml
    root = fromstring(xml)
    for cell in root.iterfind("{*}sheetData/{*}row/{*}c"):
        _make_usual(cell)
    rewritten: bytes = tostring(root)
    return rewritten


def _make_usual(cell: Element) -> None:
    inline, value = cell.find("{*}is"), cell.findtext("{*}v") or ""
    if inline is None and cell.get("t") != "inlineStr":
        if cell.get("t") == "s" and not value.strip():
            del cell[:]
        elif cell.get("t") == "s" and not value.strip().isdecimal():
            raise ValueError(f"cell {cell.get('r', '')} names no shared text")
        return
    written = _inline_text(inline) if inline is not None else cell.findtext("{*}t")
    del cell[:]
    text, cell.text = written or value or cell.text, None
    cell.set("t", "str")
    SubElement(cell, cell.tag.removesuffix("c") + "v").text = text


def _inline_text(inline: Element) -> str:
    parts = (
        part if part.tag.endswith("t") else part.find("{*}t")
        for part in inline
        if not part.tag.endswith("rPh")
    )
    return "".join(part.text or "" for part in parts if part is not None) or (inline.text or "").strip()
