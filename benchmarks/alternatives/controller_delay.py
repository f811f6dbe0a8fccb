"""Ways to shorten an alarm's delay that the controller does not use. See journal/controller/shell-speed.md.

    VARIANTS=lazy,sodium python benchmarks/alternatives/controller_delay.py loopback
    VARIANTS=datagrams python benchmarks/alternatives/controller_delay.py sites --round-trip-ms 40

It takes the options of benchmarks/controller/targets.py. `sodium` needs PyNaCl.
"""

import asyncio
import os
import runpy
import socket
import sys
from collections import deque
from contextlib import suppress
from pathlib import Path

from cryptography.exceptions import InvalidTag

from rbfoundry.controller.channel import Channel, framed
from rbfoundry.controller.driver import Driver
from rbfoundry.controller.keys import _message
from rbfoundry.controller.links import Links
from rbfoundry.controller.machine.effects import Effects
from rbfoundry.controller.machine.member import Machine
from rbfoundry.controller.saver import Saver

BENCHMARK = Path(__file__).resolve().parents[1] / "controller"
DATAGRAM_BYTES = 1400


def lazy():
    """A tick commits only if a frame, an event or an answer waits for that."""
    commit, nothing = Machine._commit, Effects()

    def _commit(self):
        positions = self.readers.positions
        is_read = (self.log.last, positions.writes) == (self.log.durable, positions.durable)
        return False if is_read and self.context.effects == nothing else commit(self)

    Machine._commit = _commit


def sodium():
    """libsodium checks the signatures."""
    from nacl.bindings import crypto_sign_open
    from nacl.exceptions import BadSignatureError

    def verify(public, purpose, data, signature):
        with suppress(BadSignatureError):
            return len(signature) == 64 and bool(
                crypto_sign_open(signature + _message(purpose, data), public)
            )
        return False

    Driver.surroundings = Driver.surroundings._replace(verify=verify)


def inline():
    """The event loop syncs the disk itself."""

    def start(self):
        self._sync()
        self._done(None)

    Saver.start = start


class Copies:
    """Each short frame also goes over UDP between the same two ports, with the one before if it fits."""

    def __init__(self, channel):
        self.channel, self.taken, self.last = channel, channel.frames_received, deque(maxlen=2)
        self.early = {}
        self.socket = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.socket.bind(channel.transport.get_extra_info("sockname"))
        self.socket.connect(channel.transport.get_extra_info("peername"))
        asyncio.get_running_loop().add_reader(self.socket, self.read)

    def send(self, sealed):
        self.last.append(sealed)
        if sum(map(len, self.last)) > DATAGRAM_BYTES and len(self.last) > 1:
            self.last.popleft()
        with suppress(OSError):
            if len(sealed) <= 8 * DATAGRAM_BYTES:
                first = self.channel.frames_sent - len(self.last) + 1
                self.socket.send(first.to_bytes(8) + b"".join(self.last))

    def read(self):
        with suppress(OSError, InvalidTag):
            data = self.socket.recv(1 << 16)
            number, data = int.from_bytes(data[:8]), data[8:]
            while data and number <= self.taken + 64:
                sealed = data[4 : 4 + int.from_bytes(data[:4])]
                if number > self.taken:
                    self.take(number, self.channel._opening.decrypt(number.to_bytes(12), sealed, None))
                number, data = number + 1, data[len(framed(sealed)) :]

    def take(self, number, frame):
        if number > self.taken:
            self.early[number] = frame
        while self.taken + 1 in self.early and self.channel.is_open:
            self.taken += 1
            self.channel._owner.on_frame(self.channel, self.early.pop(self.taken))


def datagrams():
    """Between sites, a frame counts as soon as either TCP or UDP has brought it and all before it."""
    on_open, seal, take_frame = Links.on_open, Channel.seal, Channel._take_frame

    def _on_open(self, channel):
        ends = {channel.transport.get_extra_info(end)[0] for end in ("sockname", "peername")}
        channel.copies = Copies(channel) if len(ends) == 2 else None
        on_open(self, channel)

    def _seal(self, frame):
        sealed = seal(self, frame)
        if self.copies:
            self.copies.send(sealed)
        return sealed

    def _take_frame(self, frame):
        return self.copies.take(self.frames_received, frame) if self.copies else take_frame(self, frame)

    Links.on_open, Channel.seal, Channel._take_frame, Channel.copies = _on_open, _seal, _take_frame, None


if __name__ == "__main__":
    if sys.argv[-1].startswith("{"):  # a member, with its plan
        for name in filter(None, os.environ.get("VARIANTS", "").split(",")):
            {each.__name__: each for each in (lazy, sodium, inline, datagrams)}[name]()
        runpy.run_path(str(BENCHMARK / "member.py"), run_name="__main__")
    else:
        sys.path.insert(0, str(BENCHMARK))
        import targets

        targets.MEMBER = Path(__file__).resolve()
        targets.main()
