"""What the written cases share."""

from dataclasses import replace

from rbfoundry.controller.config import Limits
from rbfoundry.controller.streams import forgetting, wire
from testbed.streams import lies
from testbed.streams.tap import is_data, is_vote

INIT, ECHO, READY = range(3)  # the types of message in Bracha's protocol
A_WHILE = 10  # seconds, which are three heartbeats
SHARE = 32 << 10
CRAMPED = {"share": SHARE, "limits": replace(Limits(), history_bytes=1)}  # only the share is kept


def data_to(names):
    """A filter under which these members get only statuses."""
    return lambda _, receiver, message: receiver in names and is_data(message)


def data_of(world, stream):
    """A filter for the votes, offers and bodies of one stream."""

    def is_lost(_sender, _receiver, message):
        return is_data(message) and (world.tap.header_of(message) or message).stream == stream

    return is_lost


def all_data(_sender, _receiver, message):
    return is_data(message)


def is_ready(message):
    return is_vote(message) and message.type == READY


def set_moods(world, usual, **others):
    """All liars take these moods of `lies`: by the receiver's name, or else the usual one."""
    for liar in world.liars:
        liar.set_bend(lambda name, message, liar=liar: others.get(name, usual)(liar, message))
    world.run(0.1)


def idle_and_denying(liar, message):
    return lies.idle(liar, message) and lies.denying(liar, message)


def listed_stream(world, liar, **fields):
    """A new stream of the liar's, which all who hear it list."""
    stream = liar.open_stream(**fields)
    for each in world.liars:
        each.say(all_names(world), wire.Listed(world.tap.streams[stream]))
    world.run(0.5)
    return stream


def shrink_disk(world, label, room):
    """Its disk takes only so much history, beside the reserve."""
    world.record.is_roomy = False

    def measure():
        if (device := world[label]).is_running:
            device.store.spare_bytes = forgetting.RESERVE_BYTES + room - device.machine.history.kept
        world.timeline.after(0.1, measure)

    measure()


def all_names(world):
    return {label[0] for label in world.devices}


def all_vote(world, batch, *receivers):
    """Every liar sends the first type of vote to the first members, the second to the second, and so on."""
    for liar in world.liars:
        for kind, names in enumerate(receivers):
            liar.vote(names, batch, kind)
    world.run(0.5)


def is_confirmed(world, call):
    return call.confirmed_at <= world.now


def payloads(world, label):
    return [event.payload for event in world[label].folder.log if event.payload]


def send_command(world, origin="a", wait=1):
    return world.send(origin, urgent=True, lifetime=3600, confirm=True, wait=wait)


def kinds(reader, call):
    """Of the events in which the reader has had the broadcast."""
    return [event.kind for event in reader.facts.events if event.payload == call.payload]


def feign_a_blank_folder(world, liar):
    """On the connections that it has, so that nothing else changes."""
    bundles = ((1, world.files.bundle.digest),)
    liar.say(world.roster, wire.Standing(1, 1, bundles, started=True, blank=b"feigned".ljust(16)))
    world.run(1)
