"""Open bugs of the machine, which docs/known-issues.md lists. Each case passes without its trigger."""

from testbed.streams import lies
from testbed.streams.cases.stage import (
    A_WHILE,
    CRAMPED,
    SHARE,
)
from testbed.streams.world import World
from tests.controller.open_bugs import demand, with_control

LONG = 12 * A_WHILE  # seconds, which outlast every timer of the machine


def state_of(world, label):
    return world[label].health().states[label[0]]


@with_control("half-down-site-stalls")
def test_the_last_member_of_a_site_is_heard_beside_one_more_fault(trigger):
    """The model allows a Byzantine member beside the outage of the whole site of a, b and c."""
    world = World.running("mesh-12-outage")
    world.kill("bcd" if trigger else "bc")
    assert world.allows()
    alarm, other = world.send("a", urgent=True), world.send("l", urgent=True, wait=LONG)
    assert alarm.id and {*"aefghijkl"} <= {*world.who_has(other.payload)}
    demand({*"aefghijkl"} <= {*world.who_has(alarm.payload)}, "the alarm of a does not reach its peers")


@with_control("emptied-member-never-recovers")
def test_among_liars_an_emptied_member_recovers_beside_a_dead_peer(trigger):
    world = World.running("two-liars-7")
    setting = world.send("b", wait=A_WHILE)
    world.kill("g" * trigger)
    world.restore("a")
    world.run(LONG)
    assert "a" in world.who_has(setting.payload)
    demand(state_of(world, "a") == "up", "a has the history, and is still a fault")


@with_control("written-off-member-delivers-alone")
def test_a_member_that_is_written_off_while_it_runs_delivers_no_alarm_alone(trigger):
    """One of four may crash, so d need not deliver while it hears nobody."""
    world = World.running("crash-4")
    world.cut("d")
    if trigger:
        world.change("abc", "crash-3", gone="d")
    world.run(A_WHILE)
    alarm = world.send("d", urgent=True, wait=A_WHILE)
    world.mend()
    world.run(LONG)
    assert alarm.id
    demand(world.who_has(alarm.payload) in ("", "abcd"), "only d has delivered the alarm")


@with_control("new-starts-outrun-confirmations")
def test_an_ordinary_burst_waits_while_the_only_other_holder_is_a_new_start(trigger):
    world = World.running("uniform-3", **CRAMPED)
    world.send("a", wait=1)
    world.kill("c")
    world.restart("b" * trigger)
    world.run(A_WHILE)
    calls = [world.send("a", SHARE // 5, wait=0.01) for _ in range(16)]
    world.run(A_WHILE)
    assert world.who_has(calls[0].payload) == "ab"
    demand(all(call.unconfirmed_at > world.now for call in calls), "the origin has given some of them up")


@with_control("streams-keep-rows-for-good")
def test_a_folder_stops_growing_once_its_history_is_full(trigger):
    """The Byzantine member sends the same either way, but opens a stream for each batch."""
    world = World.running("liar-4", liars="d", **CRAMPED)

    def rows_after_more_than_the_history():
        for _ in range(24):
            if trigger:
                lies.restart(world["d"])
            world.run(1.1)
            payload = world["d"].broadcast(SHARE // 4)
            world.run(0.1)
            assert world.who_has(payload) == "abc"
        world.run(A_WHILE)
        return len(world["a"].store.rows)

    before, after = rows_after_more_than_the_history(), rows_after_more_than_the_history()
    demand(after - before < 12, f"the folder has grown from {before} rows to {after}")
