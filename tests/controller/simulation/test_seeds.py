"""Seeded runs of the real machine. `python -m testbed.controller` runs any number of them."""

from collections import Counter
from typing import get_args

import pytest

from rbfoundry.controller.machine import wire
from testbed.controller import hardship, outages, relapses
from testbed.controller.fate import simulate
from testbed.controller.judge.record import Violation

SEEDS_IN_A_TEST = 250
USEFUL = {
    "delivery",
    "replayed",
    "expired",
    "missed",
    "a liar's line",
    "a line that was handed over",
    "a line signed by a removed key",
    "both sides of a liar's fork",
    "both sides of a lost folder's fork",
    "a refused line",
    "a refused position",
    "an empty folder",
    "an old folder",
    "a round",
    "a round without liars",
    "an epoch slept through",
    "a new member",
    "a second key for a name",
    "a liar shown in health",
    "a closed epoch",
    "too many liars",
    "placements",
    "a change of model",
    "plans that differ",
}
AFTER_AN_UPGRADE = {wire.HasImported, wire.AskImported, wire.ImportedList, wire.ImportedPiece}
STILL_FAIL = {
    (
        relapses.simulate,
        900000542,
    ): "a restored member confirms with a removed one, and a new member lacks it",
    (relapses.simulate, 700043767): "a lone run follows a peer's clock, and outranks a later, confirmed line",
    (relapses.simulate, 600430477): "an earlier group confirms a line at a place that a later one made old",
    (relapses.simulate, 700100158): "the same, and new members report it as `missed`",
    (hardship.simulate, 700056223): "`missed` is too low, as one member alone has counted a pruned fork",
    (outages.simulate, 700069136): "the same, as the two that have counted it may lie in the next model",
    (relapses.simulate, 700027987): "one member alone lists the old history, and could be a liar",
    (outages.simulate, 700065828): "two that have a liar's closed line name different heads",
    (relapses.simulate, 770000873): "a line is needlessly `replayed`, since a lost folder may have had it",
    (outages.simulate, 700045533): "a line that was sent while an emptied member was down is `replayed`",
    (relapses.simulate, 600414563): "one member has skipped a hole, and another waits there for a liar",
    (simulate, 700058299): "one member has skipped a hole, and a new one waits there for the dead origin",
    (outages.simulate, 700041008): "an origin on an old image cannot vote for its lines while a peer is dead",
    (outages.simulate, 700100793): "a folder that began empty holds back a line while a member is dead",
    (simulate, 600400434): "a lane waits for a dead member that never had the batch, but might have",
    (simulate, 630001497): "a lane waits for a dead member, whom health names",
    (outages.simulate, 610000232): "the same, after a change of model",
    (outages.simulate, 600328556): "a removed member runs on while a lane waits for a removed liar",
    (hardship.simulate, 600395381): "a removed member goes on relaying for a removed liar",
    (simulate, 610001395): "members stay `behind` while a removed liar hands over slowly",
    (relapses.simulate, 630000707): "the same, though others have taken that key's list",
    (hardship.simulate, 600370898): "a line that one member has skipped waits for a silent liar's receipt",
    (relapses.simulate, 700055237): "an early line's verdict waits for a dead member and a removed one",
    (outages.simulate, 700025716): "a line is given up as too old just before a new member gets it",
    (outages.simulate, 710000046): "unsigned old history is left with one holder, which could be a liar",
    (outages.simulate, 720000168): "a liar in a model without liars causes a needless `missed`",
    (hardship.simulate, 730003199): "a run's number rises late, and it gives up its early lines",
    (relapses.simulate, 710001257): "removed members run on while a pair waits for a removed liar",
    (relapses.simulate, 710001493): "not traced: a line is a `delivery` twice",
    (relapses.simulate, 720000376): "not traced: a new line is `replayed`",
    (relapses.simulate, 745000077): "not traced: health shows unconfirmed lines at rest",
}


def reach(run, first, count=SEEDS_IN_A_TEST):
    return sum(
        (run(seed) for seed in range(first, first + count) if (run, seed) not in STILL_FAIL), Counter()
    )


@pytest.mark.parametrize("first", range(0, 1000, SEEDS_IN_A_TEST))
def test_every_promise_holds_and_the_runs_reach_useful_states(first):
    reached = reach(simulate, first)
    kinds = set(get_args(wire.Message)) - AFTER_AN_UPGRADE
    assert not (USEFUL | {f"`{kind.__name__}` sent" for kind in kinds}) - set(reached)


@pytest.mark.parametrize(
    ("run", "seed"),
    [
        pytest.param(
            run, seed, id=str(seed), marks=pytest.mark.xfail(strict=True, raises=Violation, reason=why)
        )
        for (run, seed), why in STILL_FAIL.items()
    ],
)
def test_a_seed_that_still_fails(run, seed):
    run(seed)


@pytest.mark.parametrize(
    "seed",
    [3828, 3912, 4345, 10149, 10357, 14362, 22507, 31513, 40203, 40218, 40445, 42042, 331002559, 351000383],
)
def test_a_hard_seed_that_once_failed(seed):
    assert hardship.simulate(seed)["delivery"]


@pytest.mark.parametrize(
    ("run", "seed"),
    [
        (simulate, 330004124),
        *((hardship.simulate, seed) for seed in (361001245, 371000075, 371000754, 371001047, 371001307)),
        *((outages.simulate, seed) for seed in (8810991, 600001549)),
    ],
)
def test_no_member_waits_at_a_hole_for_what_a_peer_has_delivered(run, seed):
    assert run(seed)


@pytest.mark.parametrize(
    ("run", "seed"),
    [
        *((simulate, seed) for seed in (342, 8810714, 490000232)),
        *((hardship.simulate, seed) for seed in (128, 351000122, 371001482)),
        *((outages.simulate, seed) for seed in (8810510, 362000115, 362000165, 490001692, 490002990)),
    ],
)
def test_nobody_waits_for_a_removed_member_that_has_handed_over(run, seed):
    assert run(seed)["`Will` sent"]


@pytest.mark.parametrize("seed", [331001922, 361001288])
def test_no_lane_waits_for_the_dead_once_removed_members_have_pruned_the_batch(seed):
    assert hardship.simulate(seed)["delivery"]


@pytest.mark.parametrize("first", range(0, 500, SEEDS_IN_A_TEST))
def test_every_promise_holds_through_further_hardship(first):
    reached = reach(hardship.simulate, first)
    assert {"an empty folder", "an old folder", "a new member", "a closed epoch"} <= set(reached)


@pytest.mark.parametrize("first", [0, 150])
def test_every_promise_holds_through_the_worst_outages(first):
    reached = reach(outages.simulate, first, 150)
    assert {"a converted folder", "a new key on an old folder", "a further reader"} <= set(reached)
    assert {f"`{kind.__name__}` sent" for kind in AFTER_AN_UPGRADE} <= set(reached)


@pytest.mark.parametrize(
    "seed",
    [
        142,
        349,
        382,
        445,
        622,
        7100465,
        8810179,
        490001548,
        332001028,
        332001187,
        332001276,
        332001361,
        332001958,
    ],
)
def test_an_outage_that_once_failed(seed):
    assert outages.simulate(seed)


@pytest.mark.parametrize("first", [0, 100])
def test_every_promise_holds_when_members_go_back_to_old_files(first):
    assert {"an old folder", "a new member"} <= set(reach(relapses.simulate, first, 100))


# A change of `fate.py` or of the machine may give these seeds other stories.
ONCE_FAILED = {
    "a member stayed behind in a lane that its peers had given up": 350003986,
    "a removed member left when only one neighbour knew of its handover": 340000147,
    "a short history gave up a line that all had": 300003632,
    "a member stayed behind for a batch that it held and never vouched for": 520087,
    "a start did not ask the removed members that knew its past": 7102981,
    "a removed member did not hand over closed epochs": 7103528,
    "it left while new members lacked them": 4727,
    "a lane waited for a removed member that had handed over": 4997,
    "a lane waited for a removed member that was known to lie": 1842,
    "a lane waited for the dead, though its removed origin had pruned": 5030,
    "a batch that never settled kept a lane busy": 114670,
    "a member that had no room for a tip never asked about a lower slot": 124221,
    "a head before a skip was named after its hash was dropped": 113373,
    "a peer's header did not raise the bound on replays": 138526,
    "a member was up before it had what its lost folder had held": 1040336,
    "hashes were dropped before a closed batch had been reported": 1076286,
    "members that had given a lane up stopped voting": 1086131,
    "a peer that had given a lane up was behind for good": 1013252,
    "the same, after a change": 1077243,
    "a closed batch was reported while its descendant was on its way": 1020012,
    "a ninth vouch was counted without end": 1044537,
    "an origin signed at a place that a peer had skipped": 1071599,
    "an origin pruned its unconfirmed batches": 2007902,
    "a replay did not end while no program read it": 2017679,
    "a new member took a slow holder for a missing one": 2035695,
    "a stretch of a gap stayed a head": 2175480,
    "a liar's many small pieces passed for a livelock": 2463229,
    "a closed batch was put off again and again, and never reported": 30013526,
    "a source a little below the least rate was asked again for ever": 40091759,
}


@pytest.mark.parametrize("fault", ONCE_FAILED)
def test_a_seed_that_once_failed(fault):
    assert simulate(ONCE_FAILED[fault])["delivery"]


def test_a_member_ends_its_start_though_a_liar_serves_a_gap_slowly():
    assert simulate(50050881)["delivery"]


def test_asking_again_does_not_renew_the_time_that_a_liar_gets_for_one_body():
    assert simulate(61005923)["delivery"]


def test_a_false_count_from_an_epoch_with_too_many_liars_reaches_no_new_member():
    simulate(80098408)


def test_a_seed_tells_the_same_story_again():
    stories = [], []
    for story in stories:
        for seed in range(10):
            simulate(seed, transcript=story.append, shows_frames=True)
    assert stories[0] == stories[1]
    assert len(stories[0]) > 1000
