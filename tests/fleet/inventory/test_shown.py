"""Where a workbook stores one thing and shows another, it is read as shown or asked about."""

import pytest

from tests.fleet.inventories import keys, read, rewritten, sizes, workbook

COUNTS = [
    ["Group", "Controllers", "Budget", "Max crashes", "Max liars"],
    *([one, 10, 300, 3] for one in "ABC"),
]
LISTED = [["Group", "Controller", "Kind", "Budget"], *(["A", f"RTU-{k}", "2 crashes", 90] for k in range(9))]
SHEET, STRINGS, STYLES = "xl/worksheets/sheet1.xml", "xl/sharedStrings.xml", "xl/styles.xml"
STRUCK = {"font_strikeout": True}


def test_values_under_a_merged_cell(tmp_path):
    def decorate(_, sheet):
        sheet.merge_range("E2:E4", 2)
        sheet.write_column("E3", [0, 0])

    path, key = workbook(tmp_path, COUNTS, decorate), ("merged", "2 shown over 0")
    assert keys(read(tmp_path, path, both="separately")) == [key]
    groups = read(tmp_path, path, both="separately", answers={key: "ignore"}).groups
    assert {(group.fault, group.problem) for group in groups} == {("byzantine:2 or crash:3", None)}


@pytest.mark.parametrize(
    ("text", "fault"),
    [*((one, "byzantine:2 or crash:2") for one in ("N-2", "two", "up to 2")), ("2 crashes", None)],
)
def test_a_count_that_is_merged_sideways(tmp_path, text, fault):
    path = workbook(tmp_path, COUNTS, lambda _, sheet: sheet.merge_range("D2:E2", text))
    assert read(tmp_path, path, both="separately").groups[0].fault == fault


@pytest.mark.parametrize("is_saved", [True, False])
def test_each_cell_of_an_array_formula_is_a_formula(tmp_path, is_saved):
    path = workbook(tmp_path, COUNTS, lambda _, s: s.write_array_formula("E1:E4", "{=X}", None, "Max liars"))
    if not is_saved:
        rewritten(path, SHEET, '<c r="E[2-4]">.*?</c>', "")
    assert all("was not calculated" in str(one) for one in sizes(read(tmp_path, path)).values())


def test_a_merged_formula_touches_each_of_its_rows(tmp_path):
    def decorate(_, sheet):
        sheet.merge_range("E2:E4", "")
        sheet.write_formula("E2", "=1+1", None, 2)

    found = read(tmp_path, workbook(tmp_path, COUNTS, decorate), both="separately")
    assert found.touched_by(*found.questions) == ["A", "B", "C"]


@pytest.mark.parametrize("is_inline", [False, True])
@pytest.mark.parametrize(
    ("old", "new"),
    [
        (r"(RTU-\d)\n", "\\1_x000D_\n"),
        ("</r>(</si>|</is>)", '</r><rPh sb="0" eb="3"><t>\u30b7</t></rPh>\\1'),
        (' xml:space="preserve"', ""),
    ],
)
def test_struck_words_however_their_text_is_saved(tmp_path, is_inline, old, new):
    def decorate(book, sheet):
        sheet.write_rich_string("D2", "RTU-1\nRTU-2\nRTU-3\n", book.add_format(STRUCK), "RTU-4")

    rows = [["Group", "Kind", "Budget", "Controllers"], ["A", "1 crash", 90]]
    path = workbook(tmp_path, rows, decorate, constant_memory=is_inline)
    found = read(tmp_path, rewritten(path, SHEET if is_inline else STRINGS, old, new))
    assert "{struck out: RTU-4}" in found.groups[0].problem


def test_a_first_part_has_the_format_of_its_cell(tmp_path):
    def decorate(book, sheet):
        sheet.write_rich_string("C2", "1", book.add_format({"font_size": 12}), "90", book.add_format(STRUCK))

    assert read(tmp_path, workbook(tmp_path, COUNTS, decorate)).groups[0].budget is None


@pytest.mark.parametrize(
    "font",
    [
        r'<m:AlternateContent xmlns:m="urn:m"><m:Choice>\g<0></m:Choice><m:Fallback>\g<0></m:Fallback>'
        "</m:AlternateContent>",
        "",
    ],
)
def test_a_font_that_is_wrapped_or_missing(tmp_path, font):
    path = workbook(tmp_path, [*LISTED[:-1], [(cell, STRUCK) for cell in LISTED[-1]]])
    found = read(tmp_path, rewritten(path, STYLES, "<font>.*?</font>", font))
    assert keys(found) == [("format", "struck out" if font else "unknown style")]


def test_a_column_without_width(tmp_path):
    path = workbook(tmp_path, COUNTS, lambda _, sheet: sheet.set_column("D:D", 7))
    assert keys(read(tmp_path, rewritten(path, SHEET, ' width=".*?"', ' width="0"'))) == [
        ("column", "Max crashes")
    ]


def test_rows_without_height(tmp_path):
    path = workbook(tmp_path, LISTED, lambda _, sheet: [sheet.set_row(row, 18) for row in range(8)])
    rewritten(path, SHEET, 'defaultRowHeight="15"', 'defaultRowHeight="0"')
    assert sizes(read(tmp_path, path, inactive="skip")) == {"A": 7}


@pytest.mark.parametrize(
    ("title", "value", "code", "is_read"),
    [
        ("Max liars", 0, '0;-0;"TBD"', False),
        ("Max liars", "none", '0;-0;0;"TBD"', False),
        ("Max steps", 2, '0"0"', False),
        ("Max steps", 0, '0;;"none"', False),
        ("Max liars", 0, '_-* #,##0.00_-;\\-* #,##0.00_-;_-* "-"??_-;_-@_-', True),
    ],
)
def test_each_section_of_a_number_format(tmp_path, title, value, code, is_read):
    rows = [[*COUNTS[0][:4], title], [*COUNTS[1], (value, {"num_format": code})]]
    (group,) = read(tmp_path, workbook(tmp_path, rows)).groups
    assert (not group.problem, group.max_steps) == (is_read, None)


@pytest.mark.parametrize("look", [{"bold": True}, {"font_color": "red"}])
@pytest.mark.parametrize("columns", [{}, {"group": "Group name"}])
def test_a_title_with_a_word_in_another_format(tmp_path, look, columns):
    def decorate(book, sheet):
        sheet.write_rich_string("A1", book.add_format(look), "Group", " name")

    found = read(tmp_path, workbook(tmp_path, LISTED, decorate), columns=columns)
    assert sizes(found) == {"A": 9}


@pytest.mark.parametrize(
    ("look", "budget"), [({"bold": True}, 90), (STRUCK, None), (STRUCK | {"bold": True}, None)]
)
def test_a_titles_last_word_counts_unless_it_is_struck_out(tmp_path, look, budget):
    def decorate(book, sheet):
        sheet.write_rich_string("D1", "Message", book.add_format(look), " budget")

    assert read(tmp_path, workbook(tmp_path, LISTED, decorate)).groups[0].budget == budget
