"""The handshake lets in only the holder of a member's key, and no frame can be changed, repeated or moved."""

from types import SimpleNamespace

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rbfoundry.controller.channel import VERSION, Channel, framed
from tests.controller.links.ends import Side, friends, join


async def test_frames_arrive_in_order_and_cost_twenty_bytes_more():
    a, b = friends()
    out, back = await join(a, b)
    before, frames = out.bytes_sent, [b"", b"one", bytes(1 << 20)]
    out.send(*frames)
    out.transport.close()
    await back.closed.wait()
    assert (b.frames, back.peer, back.peer_key) == (frames, "a", a.keys.public)
    assert back.bytes_received - before == sum(len(frame) + 20 for frame in frames)


@pytest.mark.parametrize("newcomer_dials", [False, True])
async def test_a_newcomer_is_let_in_on_the_certificate_that_it_brings(newcomer_dials):
    lagging = Side("b", certificates=[b"first"])
    new = Side("a", lagging)
    new.certificates = [b"first", b"second", new.keys.public]
    channels = await (join(new, lagging) if newcomer_dials else join(lagging, new, "a"))
    assert all(channel.is_open for channel in channels)
    assert lagging.certificates == new.certificates


async def test_a_member_that_is_refused_still_gets_the_certificates_and_long_chains_go_in_parts():
    group = Side("b", certificates=[bytes([number]) * 20_000 for number in range(7)])
    removed = Side("a", group)
    group.former.add(removed.keys.public)
    for had in 3, 6, 7:
        assert not any(channel.is_open for channel in await join(removed, group))
        assert removed.certificates == group.certificates[:had]
    assert set(removed.refusals) == {"it does not accept this member's key"}


async def test_a_public_key_alone_lets_nobody_in():
    a, b = friends()
    impostor = Side("a", b)
    vars(impostor.keys)["public"] = a.keys.public
    assert not any(channel.is_open for channel in await join(impostor, b))
    assert b.refusals == ["it does not hold the key that it shows"]


@pytest.mark.parametrize(
    ("group", "peer", "reason"), [(b"other", "b", "another group"), (b"group", "c", "not the member")]
)
async def test_both_sides_say_why_they_do_not_belong_together(group, peer, reason):
    a, b = friends(group=group)
    await join(a, b, peer)
    assert [reason in side.refusals[0] for side in (a, b)] == [True, True]


@pytest.mark.parametrize("change", ["flip", "repeat", "skip", "reflect"])
async def test_a_frame_that_was_tampered_with_ends_the_connection(change):
    a, b = friends()
    out, back = await join(a, b)
    sealed = out.seal(b"open")
    flipped = sealed[:-1] + bytes([sealed[-1] ^ 1])
    out.transport.write(
        {"flip": flipped, "repeat": sealed * 2, "skip": b"", "reflect": back.seal(b"x")}[change]
    )
    out.send(b"next")
    await back.closed.wait()
    assert (b.frames, b.refusals) == ([b"open"] * (change == "repeat"), ["a frame was tampered with"])


async def test_a_recording_of_a_connection_opens_no_other(monkeypatch):
    (a, b), recording, receive = friends(), [], Channel.data_received

    def record(channel, data):
        recording.append(data * (not channel.was_dialled))
        receive(channel, data)

    with monkeypatch.context() as patch:
        patch.setattr(Channel, "data_received", record)
        assert all(channel.is_open for channel in await join(a, b))
    (second := Channel(b)).data_received(b"".join(recording))
    assert (second.is_open, second.closed.is_set()) == (False, True)


def test_an_earlier_release_is_named_as_such():
    Channel(b := Side("b")).data_received(framed(msgspec.msgpack.encode([4, "a", "b", bytes(16), bytes(16)])))
    assert b.refusals == ["it runs a version of rbfoundry that cannot be mixed with this one"]


@given(st.binary() | st.binary(max_size=40).map(framed), st.binary(max_size=33), st.integers(-9, 1 << 62))
def test_no_bytes_from_a_stranger_raise_or_open(junk, exchange, number):
    greeting = framed(msgspec.msgpack.encode([VERSION, "a", "b", b"group", number, junk[:40], exchange]))
    for data in junk, greeting + junk:
        (channel := Channel(Side("b"))).data_received(data)
        assert not channel.is_open


@pytest.mark.parametrize(("waited", "taken"), [(0, 1), (0.05, 7), (1, 13)])
async def test_a_connection_is_read_for_longer_the_longer_it_has_waited(monkeypatch, waited, taken):
    """Each frame takes 4 ms."""
    a, b = friends()
    sender, receiver = await join(a, b)
    start = receiver._read_at + waited
    clock = SimpleNamespace(monotonic=lambda: start + 0.004 * len(b.frames))
    monkeypatch.setattr("rbfoundry.controller.channel.time", clock)
    receiver.data_received(b"".join(sender.seal(b"frame") for _ in range(20)))
    assert len(b.frames) == taken
    sender.close()
    receiver.close()
