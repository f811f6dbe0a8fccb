"""The two ends of a channel, and a rig whose links can be cut."""

import asyncio
import socket
from functools import cache

from rbfoundry.controller.bundle import OriginPlan
from rbfoundry.controller.channel import Channel, Owner
from rbfoundry.controller.keys import Keys
from rbfoundry.controller.proving import prove_plans
from rbfoundry.core.problem import Problem
from testbed.networks.bundles import BOTH_WAYS, SQUARE
from tests.controller.runtime.network_rig import NetworkRig


class Side(Owner):
    """It knows `members`, and takes each certificate for the public key of a further one."""

    def __init__(self, name, *members, group=b"group", certificates=()):
        super().__init__(Keys.generate(name), group)
        self.members, self.certificates = {one.keys.public for one in members}, list(certificates)
        self.frames, self.refusals, self.former = [], [], set()

    def newest_certificate(self):
        return len(self.certificates)

    def certificates_for(self, key, after):
        return self.certificates[after:] if key in self.members | self.former else []

    def on_certificates(self, channel, certificates):
        self.certificates += certificates

    def admits(self, channel):
        return channel.peer_key in {*self.members, *self.certificates}

    def on_frame(self, channel, frame):
        self.frames.append(frame)

    def on_refused(self, channel, reason):
        self.refusals.append(reason)


def friends(**options):
    a = Side("a", **options)
    a.members.add((b := Side("b", a)).keys.public)
    return a, b


@cache
def square_under_cuts():
    problem = Problem.on_network(SQUARE, ["cut:1", "crash:1"])
    plans = [OriginPlan(tuple(order), BOTH_WAYS) for order in ("abdc", "bacd", "cbda", "dacb")]
    return problem, prove_plans(plans, problem)


class CuttingRig(NetworkRig):
    """A cut link refuses connections, or with `silently` takes them and carries nothing."""

    def __init__(self, folder, silently, **limits):
        super().__init__(folder, square_under_cuts(), silence_seconds=1, **limits)
        self.down = set()
        self.sockets["nowhere"] = self._nowhere = socket.socket()
        self._nowhere.bind(("127.0.0.1", 0))
        if silently:
            self._nowhere.listen(1024)

    async def start(self, name, **options):
        await super().start(name, **options)
        router = self.nodes[name].links.router

        def address_of(entry, real=router._address_of):
            is_down = {name, entry.name} == self.down
            return f"127.0.0.1:{self._nowhere.getsockname()[1]}" if is_down else real(entry)

        router._address_of = address_of

    def cut_link(self, one, other):
        self.down = {one, other}
        for name in self.down:
            for arrival in self.relayed_by(name):
                arrival.transport.abort()
            for peer in self.nodes:
                self.nodes[name].links.drop(peer)


async def join(dialler, listener, peer="b"):
    channels, loop = (Channel(dialler, peer), Channel(listener)), asyncio.get_running_loop()
    for channel, end in zip(channels, socket.socketpair(), strict=True):
        await loop.create_connection(lambda channel=channel: channel, sock=end)
    for channel in channels:
        await channel.greeted.wait()
    return channels
