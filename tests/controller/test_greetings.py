"""How a member that has started without a position learns which lines are new."""

from itertools import combinations, pairwise

import pytest
from msgspec.structs import replace

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Delivery, Missed
from rbfoundry.controller.machine.wire import Hello, Past, Ping, Pong, Vouch, read_frame, read_value
from testbed.controller.world import World
from tests.controller import test_scenarios as scenarios
from tests.controller.epochs_rig import BRACHA, EAGER, ONE, RING, TWO, change, come_back
from tests.controller.test_catching_up import SMALL, group, misses, send, tamper
from tests.controller.test_needless_replays import confirm_unheard
from tests.controller.test_scenarios import A, stream, value


def kinds(node, payload):
    return [type(event) for event in node.events if getattr(event, "payload", None) == payload]


@pytest.mark.parametrize(("text", "fault"), [(BRACHA, ONE), (RING, "crash:1")], ids=["liars", "crashes"])
def test_a_member_that_skips_its_first_greeting_gets_the_rest_as_deliveries(text, fault):
    world = World(0, text, fault, "abcd", Limits(history_bytes=SMALL)).start()
    send(world, "a", [0])
    for name in "bc":  # so b cannot say what c's earlier life was sent
        world[name].crash()
        world[name].start(resume=name == "b")
        world.run(3)
    world.isolate("c")
    send(world, "a", range(1, 200))
    world.run(5)
    world.partition([])
    world.run(10)
    assert misses(world["c"])
    send(world, "a", [200])
    assert kinds(world["c"], b"199") == kinds(world["c"], b"200") == [Delivery]


def test_an_origin_takes_its_own_greeting_from_a_line_that_it_defers():
    world = group("bracha", ONE, "abcd", **dict.fromkeys("bcd", SMALL))
    confirm_unheard(world)
    tamper(world, lambda _, to, section: [section] * (not isinstance(section, Vouch)))
    world["a"].start(resume=False)
    world["a"].broadcast(b"100")
    assert world.until(lambda: any(isinstance(event, Missed) for event in world["a"].events), 60)
    del world.send
    world.run(30)
    send(world, "a", [101])
    assert kinds(world["a"], b"101") == [Delivery]


def test_a_greeting_that_loses_its_slot_is_not_the_last():
    world = group("bracha", ONE, "abcd")
    world["d"].crash()
    send(world, "a", [0])
    world["a"].crash()
    world["a"].put_disk_back()
    world["c"].stall(8, paused=True)
    for name in "ad":
        world[name].start(resume=False)
    world["a"].broadcast(b"1")
    world.run(30)
    send(world, "a", [2])
    assert [kinds(node, b"2") for node in world.nodes] == [[Delivery]] * 4


@pytest.mark.parametrize("origin", ["joins", "loses its disk"])
@pytest.mark.parametrize(("text", "fault"), [(BRACHA, ONE), (RING, "crash:2")], ids=["liars", "crashes"])
def test_an_origin_greets_a_member_that_it_has_never_met(text, fault, origin):
    world = World(0, text, fault, "abcd" if origin == "joins" else "abcde").start()
    node = world["d"]
    node.crash()
    node.start(resume=False)
    world.run(3)
    send(world, "a", [0])
    node.stop()
    if origin == "joins":
        world.add_epoch(text, fault, "abcde")
        for each in world.nodes[:4]:
            each.move()
    else:
        world["e"].crash()
        world["e"].put_disk_back()
    world["e"].start(first_start=origin == "joins")
    world["e"].broadcast(b"pulse")
    world.run(15)
    node.start()
    world.run(5)
    assert kinds(node, b"pulse") == [Delivery]


def test_values_greet_only_those_that_have_not_had_a_greeting():
    world = group("bracha", ONE, "abcd")
    absent = world["d"].machine.life
    world["d"].stop()
    for number in range(2):
        send(world, "a", [number])
    streams = world["a"].machine.streams
    assert read_value(streams.value(streams.by_id[stream("a")], 1)).greets == (absent,)


def test_a_liar_cannot_have_its_lines_delivered_again_by_denying_that_it_had_accepted_them():
    world = scenarios.group(BRACHA, TWO, "g")
    liar, node = world["g"], world["f"]
    pulse = read_value(value(1, b"pulse"))
    liar.vote("abcdef", stream("g"), 0, A, replace(pulse, tag=pulse.tag[:-1] + b"\1", repeat=True))
    world.run(1)

    def on_frame(peer, frame):
        for section in read_frame(frame):
            if isinstance(section, Ping):
                liar.say(peer, Pong(section.token))
            elif isinstance(section, Hello):
                liar.say(peer, Hello(b"liarlife", False), Past(b"", b"", False, accepted=0))

    liar.on_frame = on_frame
    node.crash()
    node.put_disk_back()
    node.start()
    world.run(30)
    assert [kind is Delivery for kind in kinds(node, b"pulse")] == [True, False]


@pytest.mark.parametrize(("text", "fault"), [(BRACHA, ONE), (EAGER, "crash:1")], ids=["liars", "crashes"])
def test_an_origin_greets_a_member_that_restarts_while_their_link_is_down(text, fault):
    world = World(0, text, fault, "abcd").start()
    send(world, "a", [0])
    world.partition(["ab"])
    for number in 1, 2:
        world["b"].crash()
        world["b"].start(resume=False)
        world.run(4)
        send(world, "a", [number])
        world.run(3)
        assert kinds(world["b"], b"%d" % number) == [Delivery]


def test_a_line_of_this_very_life_is_a_delivery_at_its_origin_though_a_seal_makes_it_a_repeat():
    world = group("bracha", ONE, "abcd")
    world["a"].crash()
    world["a"].start(resume=False)
    world.run(3)
    world.isolate("a")
    world["a"].broadcast(b"alarm")
    change(world, BRACHA, ONE, "abcd")
    world.partition([])
    world.run(30)
    assert kinds(world["a"], b"alarm") == [Delivery]


def test_a_start_without_a_position_long_ago_replays_nothing_after_a_change():
    world = group("bracha", ONE, "abcd")
    node = world["d"]
    node.crash()
    node.start(resume=False)
    world.run(3)
    send(world, "a", [0])
    node.stop()
    send(world, "a", [1])
    change(world, BRACHA, ONE, "abcd")
    send(world, "a", [2])
    come_back(node)
    world.run(10)
    assert kinds(node, b"1") == kinds(node, b"2") == [Delivery]


@pytest.mark.parametrize(("text", "fault"), [(BRACHA, ONE), (RING, "crash:1")], ids=["liars", "crashes"])
def test_nor_in_the_life_that_began_without_one(text, fault):
    world = World(0, text, fault, "abcd").start()
    node = world["d"]
    node.crash()
    node.start(resume=False)
    world.run(3)
    send(world, "a", [0])
    world.isolate("d")
    send(world, "a", [1])
    change(world, BRACHA, ONE, "abcd", movers="abc")
    send(world, "a", [2])
    node.move()
    world.partition([])
    world.run(20)
    assert kinds(node, b"1") == kinds(node, b"2") == [Delivery]


@pytest.mark.parametrize("restarts", [1, 5])
@pytest.mark.parametrize("chain", ["acdb", "acdeb"])
def test_an_origin_greets_a_member_that_restarts_at_the_far_end_of_a_chain(chain, restarts):
    world = World(0, EAGER, f"crash:{len(chain) - 2}", sorted(chain)).start()
    send(world, "a", [0])
    world.partition(set(combinations(chain, 2)) - set(pairwise(chain)))
    for number in range(1, restarts + 1):
        world["b"].crash()
        world["b"].start(resume=False)
        world.run(10)
        send(world, "a", [number])
        world.run(10)
        assert kinds(world["b"], b"%d" % number) == [Delivery]


@pytest.mark.parametrize("restarted", ["a", "c", "d"])
def test_the_old_lives_that_a_restart_in_the_chain_brings_up_displace_no_present_one(restarted):
    world = World(0, EAGER, "crash:2", "abcd").start()
    send(world, "a", [0])
    world.partition(["ab", "ad", "bc"])
    for name in "b" + restarted:
        world[name].crash()
        world[name].start(resume=False)
        world.run(10)
    send(world, "a", [1])
    world.run(10)
    assert kinds(world["b"], b"1") == [Delivery]


def test_hearsay_of_the_largest_group_fits_in_a_status():
    names = [f"m{number}" for number in range(32)]
    world = World(0, EAGER, "crash:30", names)
    for name in names[:3]:
        world[name].start(first_start=True)
    world.run(3)
    greetings, peer = world["m0"].machine.origin.greetings, world["m0"].machine.peers["m1"]
    for number in range(3):
        greetings.on_lives(peer, [(name, bytes([number]) * 8) for name in names[3:]])
    world.run(3)
    assert not any("liar" in alarm for node in world.nodes for alarm in node.alarms)


def with_a_blind_member(text, fault, names):
    """d has started without a position, so only a greeting shows it that a line is new."""
    world = World(0, text, fault, names).start()
    world["d"].crash()
    world["d"].start(resume=False)
    world.run(3)
    send(world, "a", [0])
    return world


@pytest.mark.parametrize("seconds", [0.5, 20])
@pytest.mark.parametrize("joiners", ["x", "xy", "xyz"])
@pytest.mark.parametrize(("text", "fault"), [(BRACHA, ONE), (EAGER, "crash:1")], ids=["liars", "crashes"])
def test_new_members_greet_the_old_ones_whom_they_meet_last(text, fault, joiners, seconds):
    world = with_a_blind_member(text, fault, "abcd")
    world.add_epoch(text, fault, "abcd" + joiners)
    for name in joiners:
        world[name].start(first_start=True)
        world[name].broadcast(name.encode())
    world.run(seconds)
    for name in "abcd":
        world[name].move()
    world.run(10)
    assert [kinds(world["d"], name.encode()) for name in joiners] == [[Delivery]] * len(joiners)


@pytest.mark.parametrize("replaced", ["e", "ef"])
def test_a_new_member_greets_the_old_ones_though_it_meets_their_replacements_first(replaced):
    world = with_a_blind_member(EAGER, "crash:2", "abcdefg")
    world.add_epoch(EAGER, "crash:2", "abcdefgx")
    for name in replaced:
        world[name].crash()
        world[name].put_disk_back()
        come_back(world[name])
    world["x"].start(first_start=True)
    world["x"].broadcast(b"x")
    world.run(20)
    for name in sorted(set("abcdefg") - set(replaced)):
        world[name].move()
    world.run(10)
    assert kinds(world["d"], b"x") == [Delivery]


@pytest.mark.parametrize("seconds", [0, 20])
def test_a_new_member_that_reaches_only_a_replacement_sends_once_that_has_met_the_rest(seconds):
    world = with_a_blind_member(EAGER, "crash:2", "abcde")
    world.add_epoch(EAGER, "crash:2", "abcdex")
    world.partition(("x", name) for name in "abcd")
    world["e"].crash()
    world["e"].put_disk_back()
    come_back(world["e"])
    world["x"].start(first_start=True)
    world["x"].broadcast(b"x")
    world.run(seconds)
    for name in "abcd":
        world[name].move()
    world.run(20)
    assert kinds(world["d"], b"x") == [Delivery]


@pytest.mark.parametrize("reached", ["a", "abc"])
def test_a_new_member_waits_two_seconds_for_the_life_of_one_that_nobody_has_met(reached):
    world = World(0, EAGER, "crash:2", "abcd")
    for name in "abc":
        world[name].start(first_start=True)
    change(world, EAGER, "crash:2", "abcdx", movers="", seconds=0)
    world.partition(("x", name) for name in "abc" if name not in reached)
    world["x"].broadcast(b"x")
    world.run(5)
    for name in "abc":
        world[name].move()
    world.run(3)
    assert kinds(world["b"], b"x") == [Delivery]


@pytest.mark.parametrize("is_away", [False, True])
@pytest.mark.parametrize(("text", "fault"), [(BRACHA, ONE), (EAGER, "crash:1")], ids=["liars", "crashes"])
def test_an_origin_greets_a_member_that_is_to_be_removed_while_its_epoch_serves(text, fault, is_away):
    world = with_a_blind_member(text, fault, "abcde")
    world.add_epoch(text, fault, "abce")
    for name in "ad":
        world[name].crash()
    come_back(world["a"])
    world.run(3)
    if not is_away:
        world["d"].start(resume=False)
        world.run(3)
    send(world, "a", [1])
    if is_away:
        world["d"].start()
    world.run(3)
    assert kinds(world["d"], b"1") == [Delivery]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they must deliver, and know no life to greet")
def test_new_members_that_are_a_quorum_by_themselves_greet_the_old_ones():
    world = with_a_blind_member(EAGER, "crash:1", "ad")
    change(world, EAGER, "crash:2", "adx", movers="", seconds=0)
    world["x"].broadcast(b"x")
    world.run(20)
    for name in "ad":
        world[name].move()
    world.run(10)
    assert kinds(world["d"], b"x") == [Delivery]
