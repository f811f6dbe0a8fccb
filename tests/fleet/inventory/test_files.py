"""Unusual files are read, or get a message that names the cause. No answer is lost on its way to disk."""

import os
import zipfile

import pytest
from click.testing import CliRunner

from rbfoundry.cli.main import cli
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.questions import Question, load_answers, save_questions
from tests.fleet.inventories import keys, lines, read, sizes, workbook

HEADER = "Group,Size,Kind,Budget"
REMARKS = Question(("column", "Remarks"), "row 2", "", {})


def test_spaces_after_a_closing_quotation_mark(tmp_path):
    text = lines(f"{HEADER},Remarks", '"A" ,7,"2 crashes"  ,90,"a ""b"" , c" ')
    (question,) = (found := read(tmp_path, text)).questions
    assert found.groups[0].fault == "crash:2" and 'a "b" , c' in question.text


@pytest.mark.parametrize(
    ("text", "cause"),
    [("<html><table><tr><td>Group", "is HTML"), (lines(HEADER, "x" * 140_000), "over 131,072 characters")],
    ids=["html", "long cell"],
)
def test_text_that_is_refused(tmp_path, text, cause):
    with pytest.raises(InputError, match=cause):
        read(tmp_path, text)


def test_an_open_document_file(tmp_path):
    with zipfile.ZipFile(path := tmp_path / "fleet.ods", "w") as archive:
        archive.writestr("content.xml", "<document/>")
    with pytest.raises(InputError, match=r"save it as \.xlsx"):
        read(tmp_path, path)


def test_a_stray_cell_in_the_far_corner(tmp_path):
    path = workbook(tmp_path, [HEADER.split(",")], lambda _, sheet: sheet.write("IV250000", "x"))
    with pytest.raises(InputError, match="row 250,000 and column 256"):
        read(tmp_path, path)


@pytest.mark.parametrize(
    "text",
    [lines("Group,Count,Kind,Budget", "A,#,2 crashes,90"), lines(HEADER, "A,7,2 crashes,90", "Total #,,,")],
)
def test_a_number_of_thousands_of_digits(tmp_path, text):
    assert keys(read(tmp_path, text.replace("#", "7" * 5000)))


def test_a_name_that_the_terminal_cannot_show(tmp_path):
    (path := tmp_path / "fleet.csv").write_text(lines(HEADER, "Łódź,7,2 crashes,90"), "utf-8")
    done = CliRunner(charset="latin-1").invoke(cli, ["fleet", str(path), "--dry-run"])
    assert done.exit_code == 0 and "1 clear" in done.output


def test_the_table_does_not_replace_a_pipe(tmp_path):
    (path := tmp_path / "fleet.csv").write_text(lines(HEADER, "A,7,2 crashes,90"))
    os.mkfifo(pipe := tmp_path / "pipe")
    done = CliRunner().invoke(cli, ["fleet", str(path), "--dry-run", "--table", str(pipe)])
    assert done.exit_code == 2 and pipe.is_fifo()


@pytest.mark.parametrize("text", ['column.Remarks = ""', "[column]\n'remarks'=''  # Ask = Dana\n"])
def test_an_answer_is_saved_however_its_key_is_spelled(tmp_path, text):
    (path := tmp_path / "m.toml").write_text(text)
    save_questions(path, [REMARKS], {REMARKS.key: "ignore"})
    assert path.read_text() == text.replace('""', '"ignore"').replace("''", '"ignore"')


def test_an_answer_that_cannot_be_saved_is_an_error(tmp_path):
    (path := tmp_path / "m.toml").write_text('column = { Remarks = "", Owner = "" }')
    with pytest.raises(InputError, match="cannot add"):
        save_questions(path, [REMARKS], {REMARKS.key: "ignore"})


def test_a_linked_mapping_file_stays_a_link(tmp_path):
    (path := tmp_path / "m.toml").symlink_to(shared := tmp_path / "shared.toml")
    save_questions(path, [REMARKS], {})
    assert path.is_symlink() and load_answers(shared) == {REMARKS.key: ""}


def test_names_that_count_in_letters_roll_out(tmp_path):
    names = [*(("North", f"n{one}") for one in "abcd"), *(("Quarry", f"s{one}") for one in "abde")]
    rows = [f"{group},{name},1 crash,30,10.0.0.{k}" for k, (group, name) in enumerate(names, 1)]
    text = lines("Group,Controller,Kind,Budget,IP address", *rows)
    assert [(one.problem, len(one.roster)) for one in read(tmp_path, text, rosters=True).groups] == [
        (None, 4)
    ] * 2
    assert keys(read(tmp_path, text.replace(",se,", ",ups,")))


@pytest.mark.parametrize(
    ("title", "usual", "odd"), [("Rack", "R{}", "Z9"), ("Model", "SEL-35{}0", "SEL-2730M")]
)
def test_a_code_unlike_the_others(tmp_path, title, usual, odd):
    rows = [f"A,RTU-{k},1 crash,30,{usual.format(k) if k else odd}" for k in range(8)]
    text = lines(f"Group,Controller,Kind,Budget,{title}", *rows)
    assert keys(read(tmp_path, text)) == [("column", title)]
    answers = {("column", title): "values", ("value", title, odd): "skip", ("codes", title): "harmless"}
    assert sizes(read(tmp_path, text, answers=answers)) == {"A": 7}


def test_a_rack_for_retired_units_that_is_named_like_the_others(tmp_path):
    rows = [f"A,RTU-{k},1 crash,30,R{k or 9}" for k in range(8)]
    assert sizes(read(tmp_path, lines("Group,Controller,Kind,Budget,Rack", *rows))) != {"A": 8}
