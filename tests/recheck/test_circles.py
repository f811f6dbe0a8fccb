import json

from rbfoundry.core.model import Model
from rbfoundry.recheck import circles, recheck
from testbed.known import DATA


def test_a_vote_that_needs_more_family_circles_than_the_first_allowance_is_decided(monkeypatch):
    """It needs 18. With no more than 16 it was undecided after 150 s."""
    monkeypatch.setattr(circles, "MOST_FAMILY_CIRCLES", 16)
    vote = json.loads((DATA / "votes-with-next.jsonl").read_text().splitlines()[12])
    model = Model.parse(vote["n"], vote["fault"])
    assert (
        recheck(vote["source"], model.n, model.liars, model.crashes, model.uniform, 60).outcome == "verified"
    )
