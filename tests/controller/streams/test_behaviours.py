"""What the manual says of controllers, where the simulator's judge demands less or its seeds never go."""

from random import Random

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from rbfoundry.controller.events import Delivery, Replayed
from rbfoundry.controller.keys import public_key
from rbfoundry.controller.streams import batches, wire
from rbfoundry.core.errors import InputError
from testbed.certificates import Operator
from testbed.streams import lies
from testbed.streams.cases.stage import (
    A_WHILE,
    CRAMPED,
    ECHO,
    all_data,
    all_vote,
    data_to,
    is_confirmed,
    listed_stream,
    payloads,
    set_moods,
)
from testbed.streams.designs import BRACHA
from testbed.streams.judge.record import DELIVERY, REPLAYED
from testbed.streams.liar import payload_of
from testbed.streams.world import World
from tests.controller.rules.bench import Bench

CRASHES_AND_LIARS = pytest.mark.parametrize("name", ["crash-4", "liar-4"])


def kinds(world, label, call):
    return [event.kind for event in world[label].folder.log if event.payload == call.payload]


def shown(world, label, name):
    return world[label].health().states[name]


# Events.


@pytest.mark.parametrize("first_start", [True, False])
@CRASHES_AND_LIARS
def test_a_new_member_gets_old_commands_as_replayed_and_new_ones_as_deliveries(name, first_start):
    world = World.running(name, first_start=first_start)
    old = [world.send(label, urgent=label == "b", wait=1) for label in "abd"]
    world.change("abce")
    world.rest()
    new = [world.send(label, wait=1) for label in "abe"]
    assert [kinds(world, "e", call) for call in (*old, *new)] == [[REPLAYED]] * 3 + [[DELIVERY]] * 3
    assert kinds(world, "a", new[-1]) == [DELIVERY]


@CRASHES_AND_LIARS
def test_a_removed_members_command_is_replayed_at_a_member_that_gets_it_in_the_next_epoch(name):
    world = World.running(name)
    world.cut("c")
    call = world.send("d", confirm=True, wait=1)
    world.change("abce", via="abc")
    world.cut("c", "e")
    world.run(A_WHILE)
    assert is_confirmed(world, call) and not kinds(world, "c", call)
    world.rest()
    assert (kinds(world, "a", call), kinds(world, "c", call)) == ([DELIVERY], [REPLAYED])


def test_a_new_key_on_a_new_device_refuses_the_old_keys_positions():
    world = World.running("crash-4")
    calls = [world.send("a", wait=1) for _ in range(3)]
    position = world["d"].folder.log[1].position
    world.kill("d")
    world.change([*"abc", "d2"], gone="d")
    world.rest()
    assert payloads(world, "d2") == [call.payload for call in calls]
    with pytest.raises(InputError, match="position"):
        world["d2"].machine.open_reader(position)


def test_a_group_of_one_repeats_no_delivery_from_a_copy():
    bench = Bench("a", "crash:0", "eager")
    bench["a"].broadcast(b"old")
    bench.run(1)
    bench.start("a", fingerprint="another file system")
    bench["a"].broadcast(b"new")
    bench.run(A_WHILE)
    assert [(type(each), each.payload) for each in bench.events["a"]] == [
        (Replayed, b"old"),
        (Delivery, b"new"),
    ]


# Changes.


@CRASHES_AND_LIARS
def test_a_broadcast_is_judged_by_the_prefixes_of_the_certificate_that_it_was_sent_under(name):
    world = World.running(name)
    world.crash("c")
    call = world.send("a", confirm=True, wait=1)
    world.change(prefixes={"a": (b"READING",)})
    world.run(A_WHILE)
    with pytest.raises(InputError):
        world["a"].machine.broadcast(b"setting")
    world.rest()
    assert world.who_has(call.payload) == "abcd" and shown(world, "c", "a") == "up"


def test_a_confirmed_broadcast_survives_a_change_to_more_liars_while_one_of_its_two_holders_is_away():
    world = World.running("crash-3")
    world.cut("c")
    call = world.send("a", confirm=True, wait=1)
    assert is_confirmed(world, call) and world.who_has(call.payload) == "ab"
    world.crash("a")
    world.mend()
    world.change("abcdefg", "two-liars-7")
    world.run(6 * A_WHILE)
    assert world["g"].epoch == 2
    world.rest()
    assert world.who_has(call.payload) == "abcdefg"


@CRASHES_AND_LIARS
def test_a_new_member_gets_many_epochs_that_a_dead_member_has_kept_open(name):
    world = World.running(name)
    world.kill("d")
    calls = []
    for _ in range(70):
        calls.append(world.send("a", wait=0.1))
        world.change()
        world.run(0.5)
    assert (world["b"].epoch, world["b"].health().closed) == (71, 1)
    world.change("abce", gone="d")
    world.rest()
    assert payloads(world, "e") == [call.payload for call in calls] and world.closed == 72


@pytest.mark.parametrize("delay", [0, 0.001, 0.002, 0.004, 0.008])
@pytest.mark.parametrize(
    ("name", "roster"), [("pair", "bc"), ("crash-3", "bcd"), ("liar-4", "bcde"), ("mixed-6", "bcdefg")]
)
def test_a_removed_members_first_broadcast_is_confirmed_if_all_are_in_reach(name, roster, delay):
    world = World.running(name)
    world.change(roster, via="")
    world.run(delay)
    call = world.send("a")
    world.rest()
    assert is_confirmed(world, call) or call.refused_at <= world.now
    assert is_confirmed(world, call) or delay


def test_a_removed_member_that_waits_for_a_dead_peer_refuses_broadcasts_and_names_that_peer():
    world = World.running("liar-4")
    world.crash("c")
    world.change("abce")
    world.run(2 * A_WHILE)
    assert world.send("d", wait=1).refused_at <= world.now
    warnings = world["d"].health().warnings
    assert any("has been removed" in each for each in warnings)
    assert any(each.endswith("`--gone`: c") for each in warnings)
    world.rest()
    assert world["d"].run.exited


def test_rivals_that_name_different_operators_show_each_other_as_refused():
    bench = Bench("ab", "crash:1", "eager")
    bench.cut("a", "b")
    first = bench.operator.chain
    for name in "ab":
        operator, successor = Operator(), Ed25519PrivateKey.from_private_bytes(name.encode() * 32)
        operator.chain = first
        operator.certify("ab", [bench.fault], bench.bundle, operator=public_key(successor))
        operator.key = successor
        operator.certify("ab", [bench.fault], bench.bundle)
        bench[name].reconfigure(operator.chain, bench.bundle)
    bench.run(1)
    bench.connect("a", "b")
    bench.run(1)
    for name, other in "ab", "ba":
        assert bench[name].health().members[other] == "refused"
        assert any("signed twice" in alarm for alarm in bench[name].health().alarms)


@pytest.mark.parametrize("ending", ["restart", "change"])
def test_an_attestation_ends_with_the_next_start_or_epoch(ending):
    world = World.running("crash-3")
    world.crash("c")
    world.restart("a")
    first = world.send("a", confirm=True, wait=A_WHILE)
    assert not is_confirmed(world, first)
    world["a"].attest()
    world.run(A_WHILE)
    assert is_confirmed(world, first)
    world.restart("a") if ending == "restart" else world.change()
    world.run(1)
    second = world.send("a", urgent=True, confirm=True, wait=A_WHILE)
    assert world.who_has(second.payload) == "ab" and not is_confirmed(world, second)
    world.rest()


@pytest.mark.parametrize("name", ["crash-4", "liar-4"])
def test_a_member_that_first_starts_after_a_later_closing_is_taken_for_new(name):
    """It sends at once, and is `up` only when it has heard all its peers."""
    world = World.running(name, first_start=False)
    world.certify("abce")
    world.give_files("a")
    world.run(A_WHILE)
    world.change(force=True)
    world.run(A_WHILE)
    world.cut("e", "c")
    world.start("e")
    world.run(2 * A_WHILE)
    assert shown(world, "e", "e") == "recovering"
    assert is_confirmed(world, world.send("e", confirm=True, wait=A_WHILE))
    world.mend()
    world.run(A_WHILE)
    assert shown(world, "e", "e") == "up"


# Health.


def test_nobody_is_behind_for_what_only_the_dead_had():
    world = World.running("pair")
    world.drop(all_data)
    call = world.send("a", 5000, wait=A_WHILE)
    world.kill("a")
    world.rest()
    world.run(3 * A_WHILE)
    assert shown(world, "b", "b") == "up" and not kinds(world, "b", call)


def test_a_member_that_stays_in_an_earlier_epoch_is_behind():
    world = World.running("liar-4")
    world.drop(lambda _, receiver, message: receiver == "d" and type(message) is wire.BundlePiece)
    world.change(name="liar-4", source=BRACHA + "# another text\n", via="abc")
    world.run(2 * A_WHILE)
    assert [world[label].epoch for label in "abcd"] == [2, 2, 2, 1]
    assert [shown(world, "a", name) for name in "abcd"] == ["up", "up", "up", "behind"]
    world.rest()


def test_a_new_member_that_cannot_fetch_the_history_warns_and_is_up_nowhere():
    world = World.running("liar-4")
    call = world.send("a", confirm=True, wait=1)
    world.drop(data_to("e"))
    world.change("abcde", "liar-5")
    world.run(3 * A_WHILE)
    assert not kinds(world, "e", call) and world["e"].health().warnings
    assert "up" not in {shown(world, label, "e") for label in "abcde"}
    world.rest()
    world.run(A_WHILE)
    assert not world["e"].health().warnings


def test_a_member_that_is_caught_lying_is_ignored_until_the_next_epoch():
    world = World.running("liar-4", liars="d")
    world.network.send(world["d"].links["a"], b"\xc1")
    world.run(A_WHILE)
    world.network.reset(lambda pipe: pipe.sender is world["d"])
    world.run(A_WHILE)
    assert [shown(world, label, "d") for label in "abc"] == ["liar", "up", "up"]
    world.change()
    world.run(A_WHILE)
    assert shown(world, "a", "d") == "up"


# Liars.


def test_a_liars_files_in_both_lanes_push_only_its_own_out_of_the_history():
    world = World.running("liar-4", liars="d", **CRAMPED)
    world.cut("c")
    calls = [world.send(label, urgent=label == "a", wait=1) for label in "ab"]
    for number in range(60):
        world["d"].broadcast(4000, urgent=number % 2 == 0)
        world.run(0.2)
    world.run(A_WHILE)
    world.rest()
    assert {event.origin for event in world.missed("c")} == {"d"}
    assert all(kinds(world, "c", call) == [DELIVERY] for call in calls)


def test_commands_behind_a_liars_batch_that_one_member_must_skip_reach_it_after_the_liars_removal():
    world = World.running("liar-4", liars="d", **CRAMPED)
    world.drop(data_to("c"))
    hidden = world["d"].broadcast()
    for _ in range(30):
        world.run(0.2)
        world["d"].broadcast(4000)
    world.run(A_WHILE)
    world["d"].crash()
    world["d"].start()
    world.run(1)
    commands = [world["d"].broadcast() for _ in range(20)]
    world.run(A_WHILE)
    world.kill("d")
    world.change("abce", gone="d")
    world.rest()
    assert world.who_has(hidden) == "ab" and world.missed("c")
    assert {world.who_has(command) for command in commands} == {"abce"}


@pytest.mark.parametrize("length", [2000, 50_000])
def test_a_source_that_finishes_a_liars_wrong_bytes_is_not_blamed(length):
    world = World.running("liar-4", liars="d")
    world.cut("c", "ab")
    set_moods(world, lambda liar, message: None if type(message) is wire.Piece else message)
    call = world.send("a", 100_000, wait=1)
    [header] = world.tap.headers.values()
    world["d"].say("c", wire.Vote(ECHO, header, bytes(16), b""))
    world["d"].say(
        "c", *(wire.Piece(None if at else header, at, bytes(2000)) for at in range(0, length, 2000))
    )
    world.run(0.1)
    world.network.reset(lambda pipe: pipe.sender is world["d"])
    assert not kinds(world, "c", call)
    world.rest()
    assert kinds(world, "c", call) and [shown(world, "c", name) for name in "ab"] == ["up", "up"]


@pytest.mark.parametrize("seed", range(3))
def test_members_outlive_any_header_that_a_liar_signs(seed):
    world, random = World.running("liar-4", liars="d"), Random(seed)
    set_moods(world, lies.idle)
    liar, own = world["d"], world.send("a", wait=1)
    numbers = 0, 1, 2, 600, wire.MAX_COUNT
    for _ in range(40):
        stream = listed_stream(world, liar, rank=random.choice(numbers[1:]))
        order = wire.Order(
            random.choice((0, 1, 2)), random.choice(numbers), random.choice([*world.tap.streams])
        )
        field = random.choice(["slot", "lines", "size", "first", "last", "after", "after_own"])
        value = wire.Place(order, random.choice(numbers)) if "after" in field else random.choice(numbers)
        batch = liar.forge(stream)
        header = replace(batch.header, **{field: value})
        digest = batches.digest_of(header)
        header = replace(header, signature=liar.key.sign(batches.BATCH, digest))
        world.tap.note_batch(header, batch.body)
        all_vote(world, batch._replace(header=header, digest=digest), "abc", "abc", "abc")
        assert world.who_has(payload_of(batch)) in ("", "abc")
        world.restart("abc")  # which makes them listen to it again
        world.run(1.1)
    later = world.send("a", wait=1)
    world.rest()
    assert world.who_has(own.payload) == world.who_has(later.payload) == "abc"
