"""Cases that came from reading the machine. journal/controller/streams-holes.md explains them."""

from unittest.mock import patch

from msgspec.structs import replace

from rbfoundry.controller.events import NotConfirmed
from rbfoundry.controller.streams import listing, wire
from rbfoundry.controller.streams.votes import ballots
from testbed.streams import lies
from testbed.streams.cases.lost_votes import _forget_a_stable_slot, _is_not_persuaded
from testbed.streams.cases.stage import (
    A_WHILE,
    CRAMPED,
    ECHO,
    INIT,
    READY,
    SHARE,
    all_data,
    all_vote,
    idle_and_denying,
    is_ready,
    listed_stream,
    payloads,
    set_moods,
)
from testbed.streams.designs import BRACHA, MAJORITY, mixed
from testbed.streams.judge.record import DELIVERY, REPLAYED
from testbed.streams.liar import payload_of
from testbed.streams.tap import is_data, is_offer, is_vote
from testbed.streams.world import World

FILE = SHARE // 8


def _state(world, label):
    return world[label].health().states[label[0]]


def _restart_without_the_liars_status(world, label):
    """The liars' first status never ends, so they may still hand votes back."""
    for liar in world.liars:
        liar.bend = lambda name, message, usual=liar.bend: (
            None if name == label[0] and type(message) is wire.Complete else usual(name, message)
        )
    world.restart([label])
    world.run(A_WHILE)


# Forgotten votes.


def _a_closing_deletes_its_only_stream(label):
    """Its next stream reaches only b, so its next folder will seem new."""
    world = World.running("mixed-6", liars="f", source=mixed(6, 1, 1))

    def hiding(liar, message):
        is_of_a = type(message) is wire.Listed and world.labels[message.stream.key][0] == "a"
        return None if is_of_a else lies.idle(liar, message)

    def begins_the_stall(sender, receiver, message):
        """All that follows a lost listing is lost too."""
        is_new_stream = type(message) is wire.Listed and message.stream.epoch == 2
        return sender == "a" and receiver != "b" and is_new_stream

    set_moods(world, hiding)
    world.drop(begins_the_stall)
    if label == "a":
        world.change(via="abcde")
    else:
        world.renew("a", via="bcde")
    world.run(3)
    stream = listed_stream(world, world["f"])
    opening, closing = world["f"].forge(stream), world["f"].forge(stream)
    world.cut("bc", "de")
    all_vote(world, opening, "abc", "abc", "abc")
    world.crash([label])
    world.network.drop = None
    world.cut([label], "b")
    world.restore(label)
    world.run(A_WHILE)
    all_vote(world, closing, "ade", "ade", "ade")
    first, second = world.tap.voters(opening.digest), world.tap.voters(closing.digest)
    assert "b" in first and "d" in second and not {*first} & {*second}


def a_closing_does_not_let_an_emptied_member_vote_twice():
    for label in "a", "a2":
        _a_closing_deletes_its_only_stream(label)


def _a_vote_is_kept_back(restarts, has_image):
    """Only the liar has had the vote. It keeps that back until the next fault has come."""
    world = World.running("mixed-6", liars="f")
    set_moods(world, lies.idle)
    liar, heard, image = world["f"], [], world["a"].backup() if has_image else None
    for _ in range(3):
        world.restart("a")
        world.run(2)
    stream = listed_stream(world, liar)
    opening, closing = liar.forge(stream), liar.forge(stream)

    def only_the_liar_hears(sender, receiver, message):
        if sender == "a" and is_vote(message):
            heard.append(message)
            return True
        return False

    world.drop(only_the_liar_hears)
    liar.vote("a", opening, INIT)
    world.run(0.5)
    world.restore("a", image)
    world.rest()
    assert set(world["a"].health().states.values()) == {"up"}
    if restarts:
        _restart_without_the_liars_status(world, "a")
    world.kill("e")
    liar.say("a", wire.Recalled(world.tap.streams[stream], opening.header, ECHO, heard[0].tag))
    all_vote(world, closing, "bcd", "bcd", "b")
    world.run(60)
    assert world.who_has(payload_of(closing)) == "abcd"


def a_vote_that_is_handed_back_late_does_not_silence_a_member_that_is_up():
    for restarts, has_image in (False, False), (True, False), (True, True):
        _a_vote_is_kept_back(restarts, has_image)


def an_old_image_is_handed_its_vote_or_kept_out_of_the_slot():
    for stable_at in "abc", "b":
        world, image, closing = _forget_a_stable_slot(is_slow=True, stable_at=stable_at)
        world.restore("a", image)
        _is_not_persuaded(world, closing)


def a_member_is_not_up_before_that_is_on_its_disk():
    world = World.running("crash-3")
    world.send("a", wait=1)
    world["a"].sync_seconds = 0.5
    world.restore("a")
    while _state(world, "a") != "up":
        world.run(0.01)
    world.kill("c")
    world.restart("a")
    world.run(A_WHILE)
    assert _state(world, "a") == "up"


# Stolen keys.


def _a_thief_takes_a_slot(vote):
    """The folder has just signed that slot. It then goes on under a new key."""
    world = World.running("liar-4", source=BRACHA)
    stream = world.tap.stream_of(world.send("a", urgent=True, wait=1))
    world.drop(all_data)
    robbed = world.send("a", urgent=True, wait=0.1)
    folder = world["a"].backup()
    thief = world.corrupt("a")
    set_moods(world, lies.mute)
    world.mend()
    world.run(2)
    vote(thief, lambda: thief.forge(stream, 1, urgent=True))
    world.run(A_WHILE)
    world.crash("a")
    world["a"].store = folder.store
    world.change(["a2", *"bcd"], gone="a", folders=[("a2", "a")])
    world.run(A_WHILE)
    alarm = world.send("a2", urgent=True, wait=A_WHILE)
    assert world.who_has(alarm.payload) == "abcd" and world["a2"].health().closed == 2
    try:
        world["a2"].machine.is_confirmed(robbed.id)
    except NotConfirmed:
        return
    raise AssertionError("the broadcast that was lost is not called unconfirmed")


def a_thief_that_splits_a_slot_does_not_silence_the_next_key():
    _a_thief_takes_a_slot(lambda thief, forge: [thief.vote(name, forge(), INIT) for name in "bc"])


def a_thiefs_batch_does_not_confirm_the_one_that_it_replaces():
    _a_thief_takes_a_slot(lambda thief, forge: thief.vote("bcd", forge(), INIT))


def a_stolen_keys_tags_do_not_fill_its_successors_folder():
    """An accomplice hands back votes that nobody has cast, in any slot, while it holds the old epoch open."""
    world = World.running("two-liars-7", liars="f")
    set_moods(
        world,
        idle_and_denying,
        g=lambda liar, message: lies.unfinished(liar, idle_and_denying(liar, message)),
    )
    liar, secret = world["f"], world["g"].key.derive(b"vote tag")
    stream = listed_stream(world, liar)
    world.renew("g")
    world.run(A_WHILE)
    before = len(world["g2"].store.rows)
    for slot in range(20 * world.limits.slots):
        batch = liar.forge(stream, slot)
        tag = ballots._tag(secret, wire.pack((1, wire.MAX_COUNT)), batch.digest, ECHO)
        liar.say("g", wire.Recalled(world.tap.streams[stream], batch.header, ECHO, tag))
    world.run(1)
    assert len(world["g2"].store.rows) == before and _state(world, "g2") == "recovering"


def a_liar_cannot_call_its_history_new():
    """It tells a restored member that it has signed nothing yet."""
    for has_image in False, True:
        world = World.running("liar-4", liars="d")
        image = world["a"].backup() if has_image else None
        old = world["d"].broadcast()
        world.run(A_WHILE)
        set_moods(world, lambda _, each: replace(each, counts=(0, 0)) if type(each) is wire.Running else each)
        world.restore("a", image)
        world.run(A_WHILE)
        new = world["d"].broadcast()
        world.run(1)
        assert [(event.payload, event.kind) for event in world["a"].folder.log] == [
            (old, REPLAYED),
            (new, DELIVERY),
        ]


def a_second_copy_raises_an_alarm():
    world = World.running("liar-4")
    world.cut("a")
    world.send(world.start_twin("a", world["a"].backup()), wait=1)
    call = world.send("a", wait=1)
    world.rest()
    assert call.unconfirmed_at < world.now and any("another folder" in alarm for alarm in world["a"].alarms)


def a_new_key_on_an_old_image_does_not_vote_twice():
    world = World.running("mixed-6", liars="f")
    set_moods(world, idle_and_denying)
    stream = listed_stream(world, world["f"])
    opening, closing = world["f"].forge(stream), world["f"].forge(stream)
    image = world["a"].backup()
    all_vote(world, opening, "abc")
    world.crash("a")
    world["a"].put_folder(image)
    world.renew("a", via="bcde")
    world.run(A_WHILE)
    all_vote(world, closing, "ade", "ade", "ade")
    assert world.tap.voters(opening.digest) == "abc" and world.tap.voters(closing.digest) == "de"


# Floods.


@patch.multiple(listing, BURST=8, SECONDS_PER_STREAM=1, SLOWING_STREAMS=4)
def a_liars_streams_stop_adding_up():
    """It opens one each second, and a restart of the receiver gives it no new allowance."""
    world = World.running("liar-4", liars="d")
    set_moods(world, lies.idle)
    for second in range(1000):
        if second % 100 == 99:
            world.restart("a")
        world["d"].say("a", wire.Listed(world.tap.streams[world["d"].open_stream(rank=second)]))
        world.run(1)
    assert 16 < len(world["a"].machine.context.lanes["d"][0].rows) < 36


def batches_without_bodies_cost_no_traffic_for_ever():
    world = World.running("liar-4", liars="d", source=BRACHA)
    set_moods(world, lies.idle)
    liar = world["d"]
    for _ in range(10):
        batch = liar.forge(listed_stream(world, liar), size=3000)
        liar.say("abc", *(wire.Vote(kind, batch.header) for kind in (INIT, ECHO, READY)))
    world.run(120)
    pulls = []
    world.drop(lambda _sender, _receiver, message: type(message) is wire.Pull and pulls.append(message))
    world.run(60)
    assert not pulls
    liar.offer("a", batch)
    world.run(A_WHILE)
    assert world.who_has(payload_of(batch)) == "abc"


def a_tiny_rival_does_not_pay_for_a_file():
    """A lane's files get 8 MB a second, so these take more than a second."""
    world = World.running("liar-4", liars="d", source=BRACHA)
    set_moods(world, lies.idle)
    liar, files = world["d"], []
    stream = listed_stream(world, liar)
    for slot in range(24):
        liar.vote("abc", liar.forge(stream, slot), READY)
        files.append(liar.forge(stream, slot, size=1 << 20))
        liar.vote("abc", files[-1], INIT)
        world.run(0.02)
    assert world.who_has(payload_of(files[0])) == "abc" and not world.who_has(payload_of(files[-1]))


def a_liars_large_alarms_do_not_starve_a_slow_link():
    """c gets their bodies only from a and b, and needs a's votes and counts on the same link."""
    world = World.running("liar-4", liars="d", source=BRACHA)
    set_moods(world, lies.true, c=lies.mute)
    world.send("a", wait=1)
    world.slow_down("ab", "c", 100_000)
    for _ in range(8):
        world["d"].broadcast(1 << 20, urgent=True)
        world.run(0.2)
    world.run(2 * A_WHILE)
    setting = world.send("a", wait=3)
    assert world.who_has(setting.payload) == "abc"


# Catching up.


def _an_alarm_follows_the_past(restarts):
    """Its stream began before it knew its past. e reaches only the origin, which gives it no old bodies."""
    world = World.running("two-crashes-5")
    world.split("abc")
    opening = world.send("a", urgent=True, confirm=True, wait=1)
    world.split("ade")
    world.restore("a")
    world.send("a", urgent=True, wait=1)
    world.split("ab", "ade")
    world.drop(lambda _, receiver, message: receiver in "de" and is_offer(message))
    world.run(0.5)
    assert world.who_has(opening.payload) == "abc"
    if restarts:
        world.restart("a")
    closing = world.send("a", urgent=True, wait=1)
    afters = world.tap.headers[bytes.fromhex(closing.id[:64])].afters
    assert world.tap.stream_of(opening) in [after.order.id for after in afters]
    world.rest()
    assert all(payloads(world, label)[-1] == closing.payload for label in "abcde")


def an_alarm_follows_what_its_emptied_origin_has_since_delivered():
    for restarts in False, True:
        _an_alarm_follows_the_past(restarts)


def a_peer_that_reconnects_does_not_lift_the_wait_for_a_lower_stream():
    """d has decided the second command since b told it of the first. Two of its quorum then reconnect."""
    world, delayed = World.running("two-crashes-5", source=MAJORITY), []
    image = world["a"].backup()
    world.split("abe")
    opening = world.send("a", urgent=True, confirm=True, wait=1)
    world.crash("e")
    world.split("acd")
    world.restore("a", image)
    world.restart("d")

    def is_lost(sender, receiver, message):
        if (sender, receiver) == ("c", "d") and is_vote(message):
            delayed.append(message)
        return sender in "bc" and is_data(message)

    world.drop(is_lost)
    closing = world.send("a", urgent=True, wait=1)
    world.split("acd", "bd")
    world.run(0.5)
    world["d"].machine.receive(world["c"].key.public, wire.encode(delayed))
    world["d"].wake()
    world.run(0.1)
    for label in "ac":
        world["d"].machine.connect(world[label].key.public)
    world["d"].wake()
    world.run(1)
    assert world.who_has(opening.payload) == "be" and "d" not in world.who_has(closing.payload)


def a_liar_that_votes_without_an_alarms_body_does_not_delay_it():
    """c decides on votes that have no body, and asks the liar first, since the others have been slow."""
    world = World.running("liar-4", liars="d", source=BRACHA)
    set_moods(
        world,
        lambda liar, message: lies.denying(liar, message) and lies.bare(liar, lies.denying(liar, message)),
    )
    world.drop(lambda _, receiver, message: receiver == "c" and is_data(message))
    world.send("a", wait=2 * A_WHILE)
    world.rest()
    held = []
    world.network.drop = lambda sender, receiver, message: (
        receiver == "c" and sender != "d" and is_vote(message) and not held.append((sender, message))
    )
    alarm = world.send("a", urgent=True, wait=0.05)
    world.network.drop = None
    for sender, vote in held:
        world["c"].machine.receive(world[sender].key.public, wire.encode([replace(vote, body=b"")]))
    world["c"].wake()
    world.run(0.5)
    assert world.who_has(alarm.payload) == "abc"


def alarms_wait_for_a_slower_member_before_it_would_miss_them():
    world = World.running("crash-3", **CRAMPED)
    world.send("a", wait=1)
    world.slow_down("ab", "c", 80_000)
    for _ in range(80):
        world.send("a", FILE, urgent=True)
    world.run(3 * A_WHILE)
    assert len(payloads(world, "c")) == 81
    world.rest()


def a_silent_source_costs_minutes_after_the_others_were_slow():
    """The lane's patience is then at its greatest, and the liar gets all of it once."""
    world = World.running("liar-4", liars="d")
    world.crash("c")
    call = world.send("a", 3000, wait=A_WHILE)
    set_moods(world, lies.idle)
    world.drop(lambda _, receiver, message: receiver == "c" and is_offer(message))
    world.start("c")
    world.run(400)
    world.mend()
    world.run(200)
    assert world.who_has(call.payload) == "abc"


def a_seconded_lone_count_does_not_keep_a_member_from_skipping():
    """Only a has the old key's last slot, and a liar tells b that it has it too. All then skip it."""
    world = World.running("liar-4", liars="d", **CRAMPED)
    set_moods(world, idle_and_denying)
    batch = world["d"].forge(listed_stream(world, world["d"]))
    world.change()
    world.run(1)
    world.drop(lambda _, receiver, message: receiver in "bc" and is_ready(message))
    all_vote(world, batch, "abc", "abc", "a")
    world["d"].claim_to_have_drained("abc")
    world.run(1)
    world.change([*"abc", "d2"], gone="d")
    world.rest()
    world.crash("b")
    calls = [world.send("d2", FILE, wait=0.5) for _ in range(24)]
    world.run(A_WHILE)
    world.corrupt("c")
    world.split("bc", "acd")
    world.start("b")
    world.run(1)
    world["c"].say("b", wire.Counts(batch.header.stream, False, 1, 0))
    world.mend()
    world.run(6 * A_WHILE)
    assert world.missed("b") and "b" in world.who_has(calls[-1].payload)


def a_closing_falls_between_a_listing_and_its_counts():
    """The newcomer deletes the stream as empty, while the rest of both first statuses is on its way."""
    world = World.running("crash-3")
    call, delayed = world.send("a", wait=A_WHILE), {}

    def is_delayed(sender, receiver, message):
        if receiver == "d" and sender in "ab" and (sender in delayed or isinstance(message, wire.Counts)):
            delayed.setdefault(sender, []).append(message)
            return True
        return (sender, receiver) == ("c", "d") and type(message) in (wire.Listed, wire.Counts)

    world.crash("c")
    world.drop(is_delayed)
    world.change("abd")
    world.run(A_WHILE)
    world.start("c")
    world.run(1)
    world["d"].give_files(world.files._replace(drained=world["a"].machine.drained, closed=2))
    world.run(1)
    assert world["d"].health().closed == 2
    world.network.drop = None
    for sender, messages in delayed.items():
        world["d"].machine.receive(world[sender].key.public, wire.encode(messages))
    world["d"].wake()
    world.run(2 * A_WHILE)
    assert "d" in world.who_has(call.payload)


# Changes.


def a_member_drains_only_once_its_marks_have_spread():
    """c has some batches but not their mark, and a only the mark. The newcomer needs two of one kind."""
    world = World.running("liar-4", liars="d", **CRAMPED)
    set_moods(
        world,
        lies.true,
        c=lambda _, message: None if type(message) is wire.Mark else message,
        e=idle_and_denying,
    )
    world.drop(lambda sender, receiver, _: sender == "b" and receiver in "ce")
    world.send("a", FILE // 2, wait=1)
    world.restart("bd")  # so that they work out their marks one batch later than c
    world.run(1)
    for _ in range(23):
        world.send("a", FILE // 2, wait=1)
    world.run(A_WHILE)
    assert world["c"].machine.context.lanes["a"][0].mark < world["a"].machine.context.lanes["a"][0].mark
    world.change("acde")
    world.run(2 * A_WHILE)
    set_moods(world, lies.mute)
    world.rest()
    assert world.missed("e")
