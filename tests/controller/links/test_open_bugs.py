"""Open bugs of the connections, which docs/known-issues.md lists."""

from rbfoundry.controller.channel import Channel
from tests.controller.links.ends import Side, friends, join
from tests.controller.open_bugs import demand, open_bug


@open_bug("greetings-in-the-clear")
async def test_a_handshake_shows_no_public_key_on_the_wire(monkeypatch):
    (caller, called), recording, receive = friends(), bytearray(), Channel.data_received
    monkeypatch.setattr(
        Channel, "data_received", lambda end, data: (recording.extend(data), receive(end, data))
    )
    channels = await join(caller, called)
    assert recording and all(channel.is_open for channel in channels)
    channels[0].close()
    await channels[1].closed.wait()
    demand(not any(side.keys.public in recording for side in (caller, called)), "the keys are in the clear")


@open_bug("greetings-in-the-clear")
async def test_a_caller_that_is_no_member_is_not_told_a_members_public_key():
    member = Side("b")
    dialled, answered = await join(Side("a", member), member)
    assert not answered.is_open
    demand(dialled.peer_key != member.keys.public, "the group's id and a name are enough to get the key")
