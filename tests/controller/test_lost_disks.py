"""Lost disks together with liars, pruning and epochs, in simulated time, and what health says of them."""

from msgspec.structs import replace

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Delivery
from rbfoundry.controller.machine.payloads import Payloads
from rbfoundry.controller.machine.wire import encode, read_value
from testbed.controller.groups import MIXED
from testbed.controller.world import World
from testbed.known import source
from tests.controller.test_scenarios import TWO_MBIT, A, B, C, group, payloads, stream, value

OWN_WORD = source("bracha").replace("on broadcast:", "on broadcast: deliver,")


def put_back(node, copy=()):
    node.crash()
    node.put_disk_back(copy)
    node.start()


def warnings(world):
    return [text for node in world.nodes if node.up for text in node.machine.health().warnings]


def test_a_member_gets_past_values_that_one_peer_holds_and_the_other_has_skipped():
    """Only a and b pruned them. Then b is silent, and a has lost the digests with its disk."""
    world = World(0, source("bracha"), "byzantine:1", "abcd")
    world["a"].limits = world["b"].limits = Limits(history_bytes=20_000)
    world.start().isolate("c")
    for number in range(100):
        world["d"].broadcast(b"%d" % number)
        world.run(0.02)
    world.partition(["cd"])
    assert world.until(lambda: [event.payload for event in world["c"].events[1:][-1:]] == [b"99"])
    world.partition([])
    assert world.settle()
    world["b"].crash()
    world["a"].crash()
    world["a"].put_disk_back()
    world["a"].events.clear()
    world["a"].start()
    assert world.until(lambda: getattr(world["a"].events and world["a"].events[-1], "payload", b"") == b"99")


def test_a_group_of_one_delivers_nothing_twice_from_a_copy_of_its_disk():
    world = World(0, source("eager"), "crash:0", "a").start()
    node = world["a"]
    node.reading = False
    node.broadcast(b"pulse")
    assert world.settle()
    node.stop()
    copy, node.reading = node.copy_disk(), True
    for _ in range(2):
        node.put_disk_back(copy)
        node.start(resume=False)
        assert world.settle()
        node.stop()
    assert [event.payload for event in node.events] == [b"pulse"] * 2
    assert not isinstance(node.events[1], Delivery)


def test_a_liar_cannot_have_an_id_delivered_again_while_a_member_is_fetching_what_it_lost():
    world = group(source("bracha"), "byzantine:1", "b", "abcd")
    copy = world["a"].copy_disk()
    for slot in range(300):
        for kind in A, B, C:
            world["b"].vote("acd", stream("b"), slot, kind, value(slot, b"pulse %d" % slot))
    world.run(1)
    put_back(world["a"], copy)
    world.delay = lambda sender, receiver, frame: 0.05 if sender == "a" else 0.001
    again = encode(replace(read_value(value(299, b"pulse 299")), greets=(world["a"].machine.life,)))
    for kind in A, B, C:
        world["b"].vote("cd", stream("b", 1), 0, kind, again)
    world.run(10)
    fresh = [event.payload for event in world["a"].events if isinstance(event, Delivery)]
    assert fresh == [b"pulse %d" % slot for slot in range(300)]


def test_an_origin_leaves_a_slot_that_it_filled_twice_although_the_only_receipt_is_lost():
    world = group(source("bracha"), "byzantine:2")
    world.partition(("a", name) for name in "cdefg")
    world["a"].broadcast(b"lost")
    world.run(0.1)
    for name in "ab":
        put_back(world[name])
    world.partition([])
    world.run(5)
    for name in "fg":
        world[name].crash()
    world["a"].broadcast(b"needs all five")
    assert world.until(lambda: payloads(world["c"]) == [b"needs all five"], 15)


def test_an_early_copy_of_an_empty_disk_does_not_outrank_later_settings():
    world = group(source("bracha"), "byzantine:1", names="abcd")
    world.isolate("a")
    put_back(world["a"])
    world["a"].broadcast(b"k=old")
    world.run(0.1)
    copy = world["a"].copy_disk()
    put_back(world["a"])
    world.partition([])
    world.run(3)
    world["a"].broadcast(b"k=new")
    assert world.settle()
    put_back(world["a"], copy)
    world.run(5)
    assert max(world["b"].events, key=lambda event: event.version).payload == b"k=new"


def test_an_old_disk_broadcasts_in_none_of_the_epochs_that_the_rest_have_left():
    world = group(OWN_WORD, "byzantine:1", names="abcd")
    world.isolate("a")
    for _ in range(6):
        world.add_epoch(OWN_WORD, "byzantine:1", "abcd")
        for node in world.nodes:
            node.move()
        world.run(3)
    copy = world["a"].copy_disk()
    world.partition([])
    world.run(10)
    put_back(world["a"], copy)
    world["a"].broadcast(b"alarm")
    world.run(20)
    assert payloads(world["b"]) == [b"alarm"]
    assert [each.name.epoch for each in world["a"].machine.streams] == [7]


def test_health_does_not_warn_of_a_slot_whose_broadcast_has_arrived_in_a_later_epoch():
    world = group(OWN_WORD, "byzantine:1", names="abcd")
    world.isolate("a")
    world["a"].broadcast(b"alarm")
    for _ in range(9):  # more than a member keeps
        world.run(0.2)
        world.add_epoch(OWN_WORD, "byzantine:1", "abcd")
        for node in world.nodes:
            node.move()
    world.partition([])
    world.run(30)
    assert [payloads(node) for node in world.nodes] == [[b"alarm"]] * 4
    assert not warnings(world)


def test_health_does_not_wait_for_what_only_the_dead_one_of_two_members_had():
    world = group(source("ring"), "crash:1", names="ab")
    world.uplinks = {"a": TWO_MBIT}
    world["a"].broadcast(bytes(1 << 20))
    world.run(1)
    world["a"].crash()
    world.add_epoch(source("ring"), "crash:1", "abc")
    world["b"].move()
    world["c"].start(first_start=True)
    world.run(30)
    assert not warnings(world)


def test_health_warns_of_a_value_that_a_member_has_taken_and_cannot_deliver():
    """Its peers see that it has the value. It hears from too few of them to know that all will get it."""
    world = group(MIXED, "byzantine:1,crash:1", "d", "abcdef")
    world.partition(["fb", "fc"])
    world["b"].broadcast(b"alarm")
    world.run(15)
    assert (payloads(world["a"]), payloads(world["f"])) == ([b"alarm"], [])
    assert any("cannot deliver" in text for text in world["f"].machine.health().warnings)
    world.partition([])
    world.run(1)
    assert (payloads(world["f"]), warnings(world)) == ([b"alarm"], [])


def test_a_member_recovers_although_many_payloads_that_it_voted_for_were_lost_with_its_disk():
    world = group(source("bracha"), "byzantine:1", names="abcd")
    world.delay = lambda sender, receiver, frame: 1 if receiver == "a" else 0.001
    world.isolate("a")
    for number in range(40):
        world["a"].broadcast(bytes([number]) * 600)
    world.partition([])
    world.run(0.5)
    world.delay = lambda sender, receiver, frame: 0.001
    put_back(world["a"])
    world.run(10)
    assert set(world["a"].machine.health().members.values()) == {"up"}


def test_a_member_recovers_although_the_payloads_behind_a_lost_one_exceed_their_quota():
    world = group(source("bracha"), "byzantine:1", names="abcd")
    world["a"].limits = Limits(payload_bytes=8000)
    world.uplinks = {"a": TWO_MBIT}
    for size in 1 << 20, 3000, 3000, 3000, 3000:
        world["a"].broadcast(bytes(size))
    world.run(1)
    put_back(world["a"])
    world.run(20)
    assert set(world["a"].machine.health().members.values()) == {"up"}


def test_a_withheld_payload_does_not_hide_an_origins_highest_version(monkeypatch):
    world = group(source("bracha"), "byzantine:1", names="abcd")
    world["a"].broadcast(b"k=old".ljust(600))
    assert world.settle()
    with monkeypatch.context() as patch:
        patch.setattr(Payloads, "on_want", lambda *_: None)
        world["a"].clock_offset = -300
        put_back(world["a"])
        world["a"].broadcast(b"k=new")
        assert world.until(lambda: len(payloads(world["b"])) == 2, 30)
    assert max(world["b"].events, key=lambda event: event.version).payload == b"k=new"
