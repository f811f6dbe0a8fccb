"""Long texts are shortened on spare workers, and no request waits for that."""

import itertools
from types import SimpleNamespace

import pytest

from rbfoundry.catalog.records import LiveJob, PolishJob
from rbfoundry.coordinator import policy
from rbfoundry.search.tidy import annealing, oracle
from tests.coordinator.for_sizes import EVERYTHING, FAIR, asked, seconds_until_closed
from tests.coordinator.world import TICK

LONG = FAIR + "".join(
    f"at core on INIT from origin and X{i} from origin: send ECHO to others\n" for i in range(9)
)


@pytest.fixture(autouse=True)
def counted_time(monkeypatch):
    """Each look at the clock takes a millisecond, so no pause of this process cuts a polish short."""
    clock = SimpleNamespace(monotonic=itertools.count(step=0.001).__next__)
    for module in (annealing, oracle):
        monkeypatch.setattr(module, "time", clock)


def winner(world, request_id):
    return world.request(request_id).answer.protocols[0]


def test_a_find_is_shortened_during_the_time_limit_and_only_the_short_text_is_run():
    world = asked(8, (*EVERYTHING, PolishJob))
    world.find(LONG)
    seconds_until_closed(world)
    assert len(winner(world, "r").source.splitlines()) < len(LONG.splitlines()) / 2
    assert [world.text_of(job) for job in world.finished(LiveJob)] == [winner(world, "r").source]


def test_a_slow_polish_holds_up_no_answer_and_serves_the_next():
    world = asked(8)
    world.find(LONG)
    world.run(policy.LONG_TIME_LIMIT - policy.HEAD_START - TICK)
    assert len(world.holders(PolishJob)) == 1
    world.run(TICK)
    assert not world.holders(PolishJob)
    assert seconds_until_closed(world) == policy.LONG_TIME_LIMIT

    world.quick = (*EVERYTHING, PolishJob)
    world.run(3 * policy.CALM + policy.SAVE)
    assert world.submit("next").closed
    assert (winner(world, "r").source, world.request("r").cheaper) == (LONG, None)
    assert len(winner(world, "next").source) < len(LONG)
    assert winner(world, "next").proofs[0].live.outcome == "confirmed"


def test_a_text_that_cannot_be_shortened_is_tried_only_a_few_times(monkeypatch):
    monkeypatch.setattr("tests.coordinator.world._polish", lambda job: ())
    world = asked(8, (*EVERYTHING, PolishJob))
    world.find(LONG)
    world.run(20)
    assert [job.seconds for job in world.finished(PolishJob)] == list(policy.POLISH)
