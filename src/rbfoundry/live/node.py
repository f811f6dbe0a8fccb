"""A node's process, which is one controller after another until a run kills it.

Each life begins with a new controller on a new folder and port. What lasts is the warm interpreter.
"""

import gc
import os
import shutil
import socket
import traceback
from collections.abc import Awaitable
from contextlib import suppress
from pathlib import Path

import msgspec
import uvloop
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from rbfoundry.controller.certificates.addresses import split_address
from rbfoundry.controller.channel import framed
from rbfoundry.controller.keys import Keys, verify
from rbfoundry.live import orders
from rbfoundry.live.actor import DATA, ERRORS, OLD_DATA, Actor, complain
from rbfoundry.live.control import Control
from rbfoundry.live.orders import Reply, Setup, encode
from rbfoundry.live.voting import Refused

_decode_start = msgspec.msgpack.Decoder(tuple[bytes, bytes]).decode  # the folder and the setup
_decode_setup = msgspec.msgpack.Decoder(Setup).decode
_decode_orders = msgspec.msgpack.Decoder(list[orders.Order]).decode


def warm_up() -> None:
    """Each library sets itself up once, before the nodes are forked."""
    keys, exchange = Keys.generate("a"), X25519PrivateKey.generate()
    verify(keys.public, b"", b"", keys.sign(b"", b""))
    AESGCM(exchange.exchange(exchange.public_key())).encrypt(bytes(12), b"", None)
    "".encode("idna")
    split_address("127.0.0.1:1")  # compiles its patterns


def be_node(descriptor: int) -> None:
    """The host begins each life by sending its listening socket, and ends it with an empty message."""
    control = socket.socket(fileno=descriptor)
    gc.disable()  # A life is a few hundred frames.
    while listening := socket.recv_fds(control, 1, 1)[1]:
        try:
            uvloop.run(_live(control, socket.socket(fileno=listening[0])))
        except BaseException as error:
            return _report_failure(control, error)
        control.setblocking(True)
        control.sendall(framed(b""))
        gc.collect()


async def _live(connection: socket.socket, listening: socket.socket) -> None:
    control = Control()
    first = control.expect()
    await control.open(connection)
    place, data = _decode_start(await _unless_abandoned(first))
    folder, setup = Path(os.fsdecode(place)), _decode_setup(data)
    _write_errors_to(folder / ERRORS)
    if setup.disk in ("old", "empty"):
        shutil.rmtree(folder / DATA, ignore_errors=True)
    if setup.disk == "old" and (folder / OLD_DATA).exists():
        (folder / OLD_DATA).rename(folder / DATA)
    async with Actor(setup, folder, listening) as actor:
        actor.start_program()
        reply = Reply()
        while message := await _unless_abandoned(control.ask(encode(reply))):
            try:
                for order in _decode_orders(message):
                    await actor.obey(order)
                reply = Reply(encode(await actor.status()))
            except Refused as error:
                reply = Reply(error=str(error))
    control.transport.close()


async def _unless_abandoned(message: Awaitable[bytes]) -> bytes:
    try:
        return await message
    except ConnectionError:
        os._exit(0)


def _write_errors_to(path: Path) -> None:
    try:
        errors = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    except FileNotFoundError:
        os._exit(0)  # its run was cancelled while it was being started
    os.dup2(errors, 1)
    os.dup2(errors, 2)
    os.close(errors)


def _report_failure(control: socket.socket, error: BaseException) -> None:
    """The traceback may have met a full disk, and an end with no word would pass for an injected crash."""
    with suppress(OSError):
        complain(traceback.format_exc())
    while isinstance(error, BaseExceptionGroup):
        error = error.exceptions[0]
    with suppress(OSError):
        control.setblocking(True)
        control.sendall(framed(encode(Reply(error=repr(error), failed=True))))
        while control.recv(1 << 16):  # until the host has read it, and ends this process
            pass
