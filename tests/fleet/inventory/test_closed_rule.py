"""Only a known shape is harmless, so a word that no list has is asked about wherever it stands."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.fleet.inventories import keys, sizes, workbook
from tests.fleet.inventories import read_confirmed as read

GROUPS = ("Ashby", "Carlton", "Denholm")
COLUMNS = {
    "Group": lambda k: GROUPS[k // 7],
    "Controller": lambda k: f"RTU-{k + 1:03}",
    "Failure kind": lambda k: "2 crashes",
    "Budget": lambda k: 60,
    "Region": lambda k: ("North", "South", "North")[k // 7],
    "Substation": lambda k: f"{GROUPS[k // 7]} 33kV",
    "Location": lambda k: f"{GROUPS[k // 7][:3].upper()} bay {k % 7}",
    "Manufacturer": lambda k: ("ABB", "Schneider Electric")[k % 2],
    "Model": lambda k: ("RTU560", "Easergy T300")[k % 2],
    "Description": lambda k: f"Bay controller, {GROUPS[k // 7]} feeder {k}",
    "Firmware": lambda k: f"V4.{k % 3}",
    "Owner": lambda k: "Kestrel Grid",
    "Condition": lambda k: ("Good", "Fair")[k % 2],
    "Serial number": lambda k: f"SN{4000 + k}",
    "Asset tag": lambda k: f"KGA-{k + 100}",
    "MAC address": lambda k: f"00:1B:1B:4A:00:{k:02X}",
    "IP address": lambda k: f"10.0.0.{k + 1}",
    "Last inspection": lambda k: f"2025-03-{k + 1:02}",
}
SEVENS = dict.fromkeys(GROUPS, 7)


def register(title=None, change=str, rows=(9,)):
    table = [
        [change(cell(k)) if name == title and k in rows else cell(k) for name, cell in COLUMNS.items()]
        for k in range(21)
    ]
    return [list(COLUMNS), *table]


def as_csv(rows):
    return "".join(";".join(map(str, row)) + "\n" for row in rows)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be"])
def test_a_rich_register_asks_nothing_once_its_codes_are_confirmed(tmp_path, encoding):
    (tmp_path / "fleet.txt").write_text("\ufeff" + as_csv(register()), encoding)
    assert sizes(read(tmp_path, tmp_path / "fleet.txt")) == SEVENS


@settings(max_examples=400, deadline=None, database=None, derandomize=True)
@given(
    st.sampled_from(list(COLUMNS)),
    st.text("jkqvwz", min_size=4, max_size=8).flatmap(lambda w: st.sampled_from([w, w.title(), w.upper()]))
    | st.sampled_from(["x2", "*", "\u274c", "+1", "\u62a5\u5e9f"]),
    st.sampled_from(["{0} {1}", "{1} {0}", "{0}-{1}", "{0} ({1})"]),
    st.sampled_from([(9,), (2, 9, 16), range(7, 14), range(14)]),
)
def test_an_unknown_word_in_any_column_and_any_number_of_rows(tmp_path_factory, title, word, form, rows):
    text = as_csv(register(title, lambda cell: form.format(cell, word), rows))
    assert read(tmp_path_factory.getbasetemp(), text).groups[-2].problem


@pytest.mark.parametrize("title", ["Serial number", "Asset tag", "MAC address", "IP address"])
@pytest.mark.parametrize("form", ["{1}", "{2}", "{0} {3}", "{0}/{3}", "{0}-{3}", "{0}, {3}"])
def test_an_identifier_that_is_repeated_or_multiple(tmp_path, title, form):
    others = map(COLUMNS[title], (9, 10, 2, 99))
    assert sizes(read(tmp_path, as_csv(register(title, lambda _: form.format(*others)))))["Carlton"] != 7


def test_values_asks_about_each_new_text_however_many_rows_have_it(tmp_path):
    answers = {("column", "Condition"): "values", ("value", "Condition", "Stolen"): "skip"}
    later = as_csv(register("Condition", lambda _: "Burnt", (2, 9, 16)))
    assert keys(read(tmp_path, later, answers=answers)) == [("value", "Condition", "Burnt")]
    assert set(sizes(read(tmp_path, later.replace("Burnt", "Stolen"), answers=answers)).values()) == {6}


def test_a_count_that_was_given_for_one_cell_holds_for_no_other(tmp_path):
    text, answers = as_csv(register("Controller", "{} x2".format)), {("controller", "RTU-010 x2"): "2"}
    assert sizes(read(tmp_path, text, answers=answers)) == SEVENS | {"Carlton": 8}
    assert keys(read(tmp_path, text.replace("x2", "x3"), answers=answers)) == [("controller", "RTU-010 x3")]


def test_several_odd_names_share_one_question(tmp_path):
    text = as_csv(register()).replace("Ashby", "Nether Ashby").replace("Carlton", "Great Carlton")
    assert keys(read(tmp_path, text)) == [("names", "groups")]
    assert list(sizes(read(tmp_path, text, answers={("names", "groups"): "any"})).values()) == [7, 7, 7]
    assert len(keys(read(tmp_path, text, answers={("names", "groups"): "values"}))) == 2


@pytest.mark.parametrize("style", [{"font_strikeout": True}, {"font_color": "#999999"}, {"font_script": 1}])
def test_no_answer_joins_the_parts_of_a_cell_of_mixed_formats(tmp_path, style):
    def decorate(book, sheet):
        sheet.write_rich_string("D2", book.add_format(style), "120", " 100")

    path = workbook(tmp_path, [["Group", "Size", "Kind", "Budget"], ["Ashby", 7, "2 crashes"]], decorate)
    (question,) = read(tmp_path, path).questions
    assert "120} 100" in question.text
    assert read(tmp_path, path, answers={question.key: "count"}).groups[0].budget is None
    assert read(tmp_path, path, answers={question.key: "100"}).groups[0].budget == 100


@pytest.mark.parametrize("code", ["0,", "#,##0,,", '[>99]"none";0', '0"-"0', '"none"'])
def test_a_format_that_shows_another_value(tmp_path, code):
    rows = [["Group", "Size", "Kind", "Budget"], ["Ashby", 7, "2 crashes", (60_000, {"num_format": code})]]
    assert read(tmp_path, workbook(tmp_path, rows)).groups[0].budget is None


def test_a_colour_in_an_empty_cell(tmp_path):
    rows = register()
    rows[0].append("Retired")
    rows[10].append((None, {"bg_color": "#FF0000"}))
    assert keys(read(tmp_path, workbook(tmp_path, rows))) == [("format", "red FF0000 fill under Retired")]


@pytest.mark.parametrize("text", ["Store B", "ZZ Scrapped", "RET-2026", "Maintenance", "# gone!"])
def test_a_shape_that_is_harmless_elsewhere_is_no_location(tmp_path, text):
    assert keys(read(tmp_path, as_csv(register("Location", lambda _: text)))) == [("column", "Location")]


@pytest.mark.parametrize(
    ("key", "answer", "after"),
    [
        (("value", "group", "Carlton"), "skip", {"Ashby": 7, "Denholm": 7}),
        (("value", "Firmware", "V4.0"), "skip", {"Ashby": 4, "Carlton": 5, "Denholm": 5}),
        (("controller", "RTU-010"), "2", SEVENS | {"Carlton": 8}),
    ],
)
def test_an_answer_holds_in_a_file_that_would_not_have_asked(tmp_path, key, answer, after):
    assert sizes(read(tmp_path, as_csv(register()), answers={key: answer})) == after


def test_a_zero_in_a_name_is_a_number_like_any_other(tmp_path):
    lines = [f"G{group},C{group}-{k},2 crashes,60\n" for group in range(3) for k in range(7)]
    assert set(sizes(read(tmp_path, "".join(["Group,Controller,Kind,Budget\n", *lines]))).values()) == {7}


def test_one_question_for_an_identifier_that_many_rows_share(tmp_path):
    text = as_csv(register("IP address", lambda _: "10.0.0.1", range(7)))
    assert keys(read(tmp_path, text)) == [("repeat", "IP address", "Controller")]


@pytest.mark.parametrize(("between", "questions"), [("/", 0), (" ", 1)])
def test_words_in_every_row_are_harmless_as_a_path_but_not_as_a_phrase(tmp_path, between, questions):
    rows = [f"North,N{number},1 crash,30,acme/kestrel/R{number}" for number in range(4)]
    text = "\n".join(["Group,Controller,Failure kind,Budget,Location", *rows]).replace("/", between)
    assert len(read(tmp_path, text).questions) == questions
