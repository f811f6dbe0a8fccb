from rbfoundry import api
from rbfoundry.cli.offers import print_offers


def test_an_error_in_an_offered_file_keeps_its_line_and_caret(capsys):
    print_offers([api.OfferResult("a.rbp", "unreadable", "line 1, column 4: wrong\n    on X\n       ^")])
    assert capsys.readouterr().out.endswith("wrong.\n      on X\n         ^\n")
