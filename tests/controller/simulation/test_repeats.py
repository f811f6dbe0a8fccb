"""A broadcast is no `delivery` twice and not needlessly `replayed`, and old history is kept or reported."""

import pytest

from testbed.controller import hardship, outages, relapses
from testbed.controller.world import World

ONCE_FAILED = {
    "an earlier run's batch lay past the word of an origin that had gone back": (relapses, 600430245),
    "the same, beside an old group that answered in full": (relapses, 600431139),
    "a peer showed a later epoch's batch just after a liar's word": (relapses, 600422815),
    "a forgotten peer showed a batch that was signed after the origin's word": (relapses, 910000776),
    "the same, after a restart with a position": (hardship, 700002131),
    "an earlier run's batch came from a third member while its origin was dead": (relapses, 700027058),
    "only a removed member showed a liar's batch": (relapses, 700035857),
    "a peer showed a liar's batch only in a later `Hello`": (relapses, 700039358),
    "a new key that passed for lost held back its own broadcasts": (relapses, 770000880),
    "a key of which an old folder learned at its next start passed for new": (relapses, 700051620),
    "a member that was leaving dropped a word that its successor needed": (outages, 600412732),
    "a list of old history was judged under the next model before it was read again": (relapses, 710000396),
    "a holder of old history left a network with just an honest set of holders": (outages, 600388767),
}


@pytest.mark.parametrize("fault", ONCE_FAILED)
def test_a_seed_that_once_failed(fault):
    mode, seed = ONCE_FAILED[fault]
    assert mode.simulate(seed)["delivery"]


def test_a_later_runs_batch_is_new_though_its_clock_went_back_before_it_was_informed():
    assert outages.simulate(770000503)["delivery"]


@pytest.mark.parametrize("origin", ["a", "e"])
def test_a_program_with_its_position_gets_news_as_deliveries_after_its_folder_has_moved(origin):
    world = World.running("crash-4")
    world.restores_copies = True
    world.stop("d")
    world.start("d", gives_position=False)
    world.send("a")
    world.rest()
    world.stop("d")
    world.lose_folder("d", world["d"].backup())
    if origin == "e":
        world.change("two-crashes-5", "abcde")
    else:
        world.crash("a")
        world.start("a")
    world.run(5)
    [alarm] = world.send(origin, gap=5, urgent=True)
    world.crash(origin)
    world.start(origin)
    world.run(5)
    world.start("d")
    world.run(30)
    assert world.got("d", kind="delivery")[-1] == alarm
