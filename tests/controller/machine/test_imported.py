"""An earlier release's events have the same claim on the history as later ones, and reach every member."""

import pytest

from rbfoundry.controller.events import Delivery, Missed, Replayed
from rbfoundry.controller.machine.log import Import
from rbfoundry.controller.machine.origin import leave_unsent
from rbfoundry.controller.store import MemoryStore
from tests.controller.machine.rig import Rig

NOISE = b"noise".ljust(872)  # counts as 1,000 bytes


def converted(broadcasts):
    log = Import(store := MemoryStore())
    for position, (origin, payload, urgent) in enumerate(broadcasts, 1):
        log.add(Delivery(position, origin, f"{position:048x}", payload, False, "0", 0.0), urgent)
    log.finish(0)
    return store


def upgraded(broadcasts, **limits):
    """A pair, of which a has this history."""
    rig = Rig(share=10_000, **limits)
    rig.start("a", converted(broadcasts), after=0)
    rig.connect("ab")
    rig.run(5)
    return rig


def kept(rig):
    reader = rig["a"].open_reader(0)
    rig.run(1)
    return [event for event in reader.read() if not isinstance(event, Missed)]


@pytest.mark.parametrize(("origin", "urgent"), [("a", False), ("removed", False), ("b", True)])
def test_a_quiet_lanes_old_broadcast_outlasts_the_noise_of_another(origin, urgent):
    rig = upgraded([(origin, b"setting", urgent), *[("b", NOISE, False)] * 199], history_bytes=200_000)
    for _ in range(60):
        for _ in range(5):
            rig["b"].broadcast(NOISE)
        rig.run(4)
        first, *rest = kept(rig)
        old = [event.position for event in rest if event.position <= 200]
        assert first.payload == b"setting"
        assert old == list(range(201 - len(old), 201))
        assert 170_000 < len(rest) * len(NOISE) < 200_000
    assert not old


def test_each_old_lane_keeps_its_share_of_a_short_history():
    rig = upgraded([(origin, NOISE, False) for origin in "ab" * 100], history_bytes=1)
    assert [event.position for event in kept(rig)] == list(range(181, 201))


def settings(count, size=0):
    return [("a", (b"tap=%d" % number).ljust(size), False) for number in range(count)]


def four(histories, **options):
    rig = Rig("abcd", "byzantine:1", "bracha", **options)
    for name in "abcd":
        rig.start(name, converted(histories[name]) if name in histories else None)
    rig.connect("abcd")
    return rig


def missed(rig, name):
    return [event.count for event in rig.events[name] if isinstance(event, Missed)]


def replayed(rig, name):
    return [event.payload for event in rig.events[name] if isinstance(event, Replayed)]


@pytest.mark.parametrize(("count", "size"), [(700, 0), (4, 1 << 20)])
@pytest.mark.parametrize("restarts", [False, True])
def test_members_that_were_behind_or_have_lost_their_folders_get_the_rest_once(count, size, restarts):
    whole = settings(count, size)
    rig = four({"a": whole, "b": whole, "c": whole[:2]})
    for _ in range(5 * restarts):
        for _ in range(9):
            rig.step()
        rig.restart("c")
        rig.cut("d")
        rig.connect("abcd")
    rig.run(30)
    for name in "abcd":
        assert (replayed(rig, name), missed(rig, name)) == ([payload for _, payload, _ in whole], [])


@pytest.mark.parametrize("holders", ["ab", "abc"])
def test_an_empty_folder_gets_an_origins_old_broadcasts_before_its_later_ones(holders):
    whole = settings(2000)
    rig = four(dict.fromkeys("abcd", whole))
    rig["a"].broadcast(b"later")
    rig.run(5)
    rig.events["d"].clear()
    rig.start("d")
    rig.connect(holders + "d")
    rig.run(30)
    assert rig.got("d") == [*(payload for _, payload, _ in whole), b"later"]


def test_a_liar_adds_nothing_to_the_old_history_or_to_its_count():
    whole = settings(3)
    rig = four({"a": [("a", b"forged", False)] * 50, "b": whole, "c": whole})
    rig.run(30)
    assert (replayed(rig, "d"), missed(rig, "d")) == ([payload for _, payload, _ in whole], [])


def test_what_the_peers_have_pruned_of_the_old_history_is_reported_once():
    whole = settings(100, len(NOISE))
    rig = four(dict.fromkeys("abc", whole), share=10_000, history_bytes=1)
    rig.run(30)
    rig.events["d"].clear()
    rig.start("d")
    for _ in range(2):
        rig.connect("abcd")
        rig.run(30)
        assert (len(replayed(rig, "d")), missed(rig, "d")) == (10, [90])
        rig.restart("d")


@pytest.mark.parametrize(
    ("pruned", "kept_number", "kind"),
    [
        (("b", False), 4, Delivery),
        (("b", False), 6, Replayed),
        (("b", True), 6, Delivery),
        (("a", False), 6, Delivery),
    ],
)
def test_a_line_that_is_sent_again_is_no_delivery_where_it_may_have_been_pruned(pruned, kept_number, kind):
    log = Import(store := MemoryStore())
    log.note_pruned({pruned: (kept_number - 1).to_bytes(24) + b"hash"})
    log.add(Missed(3, None, 3), False)
    log.add(Delivery(4, "b", f"{kept_number:048x}", b"kept", False, "0", 0.0), False)
    log.finish(0)
    leave_unsent(origin := converted([]), b"again", False, (5).to_bytes(24))
    rig = Rig()
    rig.start("a", store, after=4)
    rig.start("b", origin)
    rig.connect("ab")
    rig.run(5)
    assert [type(event) for event in rig.events["a"] if getattr(event, "payload", b"") == b"again"] == [kind]


@pytest.mark.parametrize("trouble", ["cut", "restart"])
def test_the_old_history_still_comes_first_if_fetching_it_is_interrupted(trouble):
    whole = settings(8000)
    rig = four(dict.fromkeys("abcd", whole))
    rig["a"].broadcast(b"later")
    rig.run(5)
    rig.events["d"].clear()
    rig.start("d")
    rig.connect("abcd")
    while not rig["d"].context.lane(0).tasks:
        rig.now += 0.1
        rig.step()
    assert 0 < len(rig.got("d")) < len(whole)
    getattr(rig, trouble)("d")
    rig.run(30)
    rig.connect("abcd")
    rig.run(30)
    assert rig.got("d").index(b"later") == len(whole)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/timers-order-a-names-past.md")
@pytest.mark.parametrize("trouble", ["cut", "restart", "unheard"])
def test_the_old_history_comes_first_if_its_holder_must_return_and_its_origin_lacks_it(trouble):
    whole = [("b", payload, False) for _, payload, _ in settings(8000)]
    rig = Rig("abc")
    rig.start("a", converted(whole))
    rig.connect("abc")
    rig.run(5)
    rig.events["c"].clear()
    rig.start("c")
    rig.connect("bc" if trouble == "unheard" else "ac")
    while trouble != "unheard" and not rig.got("c"):
        rig.now += 0.1
        rig.step()
    assert len(rig.got("c")) < len(whole)
    rig.cut("a")
    rig.start("b")
    if trouble == "restart":
        rig.restart("c")
    rig.connect("bc")
    rig["b"].attest()
    rig["b"].broadcast(b"later")
    rig["b"].broadcast(b"alarm", urgent=True)
    rig.run(100)
    if b"alarm" not in rig.got("c"):
        pytest.fail("an alarm was held up")
    rig.connect("abc")
    rig.run(30)
    assert rig.got("c").index(b"later") == len(whole) + 1


@pytest.mark.parametrize("trouble", ["cut", "restart"])
def test_in_a_pair_the_old_history_comes_first_however_long_its_holder_is_away(trouble):
    whole = settings(8000)
    rig = upgraded(whole)
    rig["a"].broadcast(b"later")
    rig.run(5)
    rig.events["b"].clear()
    rig.start("b")
    rig.connect("ab")
    while not rig["b"].context.lane(0).tasks:
        rig.now += 0.1
        rig.step()
    assert len(rig.got("b")) < len(whole)
    getattr(rig, trouble)("b")
    rig.run(100)
    rig.connect("ab")
    rig.run(30)
    assert rig.got("b").index(b"later") == len(whole)
