"""The comment that states a plan's ranks."""

import pytest

from rbfoundry.language.stated_ranks import overridden, stated_ranks, with_ranks


@pytest.mark.parametrize(
    ("comment", "ranks"),
    [
        ("# check FILE --ranks b,a,c --json\r\n", ("b", "a", "c")),
        ('# a note\n# --ranks="b, a, c"\n', ("b", "a", "c")),
        ("# use --ranks to choose the origin\n", None),
        ("# Check it with `check --ranks b,a,c`\n", ("b", "a", "c")),
        ("# Checked with --ranks b,a,c.\n", ("b", "a", "c")),
        ("# From b (--ranks b,a,c)\n", ("b", "a", "c")),
        ("# With --ranks b, a, c, as installed\n", ("b", "a", "c")),
        ("# --ranks b,a,c,d\n", ("b", "a", "c", "d")),
        ("# --ranks b,a,c.1\n", ("b", "a", "c.1")),
        ("", None),
    ],
)
def test_ranks_are_read_and_replaced(comment, ranks):
    assert stated_ranks(text := f"{comment}protocol p\n", "abc") == ranks
    assert bool(overridden(text, "cab")) == bool(ranks)
    assert stated_ranks(saved := with_ranks(text, "cab"), "abc") == ("c", "a", "b")
    assert with_ranks(saved, "cab") == saved and not overridden(saved, "cab")
