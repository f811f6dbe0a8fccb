"""Tables line up on a terminal."""

from rbfoundry.cli.terminal import table


def test_columns_line_up_around_wide_letters_and_control_codes(capsys):
    table(("Group", "Size", "Note"), [("港口", 4, "a\x1bb"), ("Harbour", None, ""), ("é", 12345, None)])
    assert capsys.readouterr().out.splitlines() == [
        "Group     Size  Note",
        "港口         4  a b",
        "Harbour      -",
        "é        12345  -",
    ]


def test_a_table_without_rows_is_its_titles(capsys):
    table(("Id", "State"), [])
    assert capsys.readouterr().out == "Id  State\n"
