"""What programs see: `replayed`, `confirmed`, expiry and prefixes."""

import pytest

from rbfoundry.core.errors import InputError
from testbed.controller.world import World
from tests.controller.simulation.situations import liar_in, payloads, short


def restart(world, label, gives_position):
    world.crash(label)
    world.start(label, gives_position)


@pytest.mark.parametrize("design", ["crash-4", "liar-4"])
@pytest.mark.parametrize(
    "meanwhile", ["nothing", "the origin restarts", "a change", "a member joins", "the history turns over"]
)
def test_with_its_position_a_program_gets_no_replay_though_it_once_started_without(design, meanwhile):
    world = short(design)
    world.send("a")
    restart(world, "d", gives_position=False)
    world.rest()
    before = len(world.got("d"))
    world.crash("d")
    origin = "a"
    if meanwhile == "the origin restarts":
        restart(world, "a", gives_position=True)
        world.run(3)
    elif meanwhile == "a change":
        world.change()
    elif meanwhile == "a member joins":
        world.change("two-crashes-5" if design == "crash-4" else "liar-5", "abcde")
        origin = "e"
    world.run(3)
    lines = world.send(origin, 20 if meanwhile == "the history turns over" else 2)
    world.rest()
    assert world.got("d")[before:][-2:] == world.got("d", kind="delivery")[-2:] == lines[-2:]


@pytest.mark.parametrize("design", ["crash-4", "liar-4"])
def test_without_a_position_new_lines_are_deliveries_once_their_origin_has_been_met(design):
    world = short(design)
    world.crash("d")
    world.send("a", 20)
    world.cut("a", "d")
    world.start("d", gives_position=False)
    world.run(5)
    [unsure] = world.send("a")
    world.run(5)
    world.mend()
    world.run(1)
    world.cut("a", "d")
    lines = world.send("a", 2) + world.send("d")
    world.run(5)
    assert world.got("d", kind="replayed")[-1] == unsure
    assert sorted(world.got("d", kind="delivery")) == sorted(lines)
    world.rest()


@pytest.mark.parametrize("joiners", ["e", "efg"])
def test_the_first_lines_of_new_members_are_deliveries_at_an_old_one_that_once_had_no_position(joiners):
    world = World.running("three-crashes-4")
    restart(world, "d", gives_position=False)
    world.send("a")
    world.rest()
    restart(world, "d", gives_position=True)
    world.crash("a")
    world.certify("three-crashes-4", ("bcd" + joiners)[-4:])
    world.cut(joiners, "abcd")
    world.start(joiners)
    world.run(3)
    lines = [line for label in joiners for line in world.send(label)]
    world.rest()
    assert set(lines) <= set(world.got("d", kind="delivery"))


def test_a_member_that_is_to_be_removed_gets_deliveries_while_its_epoch_serves():
    world = World.running("liar-4")
    restart(world, "d", gives_position=False)
    world.rest()
    world.certify("two-liars-7", "abcefgh")
    world.give_files("a")
    restart(world, "a", gives_position=True)
    world.run(3)
    lines = world.send("a")
    assert world.got("d", kind="delivery") == lines


def test_a_new_member_gets_old_commands_only_as_replayed():
    world = World.running("liar-4")
    old = world.send("a") + world.send("b", size=1 << 20, gap=0.5)
    world.change("liar-5", "abcde")
    new = world.send("a")
    world.rest()
    assert (sorted(world.got("e", kind="replayed")), world.got("e", kind="delivery")) == (old, new)


def test_an_origin_that_has_skipped_its_own_lines_gets_its_new_one_as_a_delivery():
    world = short("liar-4")
    world.send("a", 20)
    world.rest()
    world.lose_folder("a")
    world.start("a", gives_position=False)
    lines = world.send("a", 3)
    world.rest()
    assert world.got("a", kind="delivery")[20:] == lines


@pytest.mark.parametrize("commit", range(1, 8))
def test_a_replay_that_is_interrupted_goes_on_as_a_replay(commit):
    world = World.running("liar-4")
    lines = [line for label in "abc" for line in world.send(label, 3)]
    world.lose_folder("d")
    world.start("d", gives_position=False)
    world["d"].crash_in = commit
    world.run(1)
    world.rest()
    assert world.got("d", kind="delivery") == lines


@pytest.mark.parametrize("copy", [False, True])
def test_a_position_of_a_lost_folder_stays_refused_after_the_refill(copy):
    world = World.running("liar-4")
    backup = world["d"].backup()
    world.send("a", 3)
    world.send("b", 3)
    position = world["d"].program.position
    world.lose_folder("d", backup if copy else None)
    world["d"].program.paused = True
    for _ in range(2):
        world["d"].program.position = position
        world.start("d")
        world.send("c", 5)
        world.run(5)
        assert world.record.programs["d"].incarnations[-1].refused
        world.stop("d")


def test_versions_follow_the_order_of_the_calls_across_both_lanes():
    world = World.running("liar-4", share=4096)
    lines = [
        line
        for turn in range(12)
        for line in world.send("a", size=1000, gap=0, urgent=turn % 4 == 3, writer=0)
    ]
    world.rest()
    program = world.record.programs
    assert world.got("b") != lines
    assert [event.payload for event in sorted(program["b"].events, key=lambda event: event.version)] == [
        each.payload for each in program["a"].sent
    ]


def test_equal_payloads_are_two_deliveries():
    world = World.running("liar-4")
    for payload in b"", b"", b"x", b"x":
        world["a"].send(payload)
    world.rest()
    assert world.got("b", kind="delivery") == [b"", b"", b"x", b"x"]


@pytest.mark.parametrize("design", ["crash-3", "uniform-3", "liar-4"])
@pytest.mark.parametrize("commit", range(1, 7))
def test_power_cuts_of_the_whole_group_lose_nothing_that_was_accepted(design, commit):
    world = World.running(design)
    for label in world.roster:
        world[label].crash_in, world[label].sync_seconds = commit, 0.002
    for turn in range(12):
        if world[label := world.roster[turn % 3]].is_running:
            world.send(label, gap=0.003)
    world.rest()
    accepted = [each.payload for _, program in world.record.honest() for each in program.sent if each.line]
    assert set(accepted) <= set(world.got("a", kind="delivery"))


def test_a_lost_line_is_never_confirmed_by_later_ones():
    world = short("crash-3")
    world.send("a")
    copy = world["a"].backup()
    world.cut("a")
    world.send("a")
    world.lose_folder("a", copy)
    world.rest()
    world.send("b")
    world.send("a", 20)
    world.rest()
    a, b = (world.record.programs[label].sent for label in "ab")
    for sent in a[1], b[0]:
        with pytest.raises(InputError):
            world["a"].machine.is_confirmed(f"{sent.line.batch.hex()}{sent.line.index:03x}")
    assert world["a"].machine.is_confirmed(world.record.programs["a"].events[-1].id)


def test_confirmed_comes_at_once_if_it_is_asked_for_and_else_with_the_heartbeat():
    world = World.running("liar-4")
    for confirm, seconds in (True, 0.02), (False, 3.1):
        world.send("a", gap=0, confirm=confirm)
        world.run_until(lambda: world.record.programs["a"].sent[-1].confirmed_at, seconds)


@pytest.mark.parametrize("late", ["member", "reader"])
def test_a_stale_command_never_looks_fresh(late):
    world = World.running("liar-4")
    world.stop("d" * (late == "member"))
    world["d"].program.paused = late == "reader"
    pulse, setting = world.send("a", lifetime=5) + world.send("a", lifetime=500)
    world.run(45)
    world.rest()
    assert (world.got("d", kind="expired"), world.got("d", kind="delivery")) == ([pulse], [setting])
    assert world.got("b", kind="delivery") == [pulse, setting]


def test_a_batch_is_judged_by_the_prefixes_of_its_own_certificate():
    world = World.running("liar-4")
    liar = liar_in(world, "d", quiet=False)
    world.change(prefixes={"a": (b"x",), "d": (b"x",)})
    world["a"].send(b"x=1")
    world["a"].send(b"y=1")
    liar.name("abc", allowed := liar.sign(None, (1, 0), payloads=[b"y=2"]))
    world.run(5)
    liar.broadcast("abc", liar.sign(allowed, payloads=[b"x=3", b"y=3"]))
    world.run(5)
    world.change()
    world.rest()
    assert sorted(world.got("b")) == [b"x=1", *payloads(world, allowed)]
    assert [each.refused for each in world.record.programs["a"].sent] == [False, True]
