"""Five real replica processes around a tiny write-once store, for the tests and the benchmarks."""

import logging
import multiprocessing
import os
import random
import shutil
import signal
import socket
from collections.abc import Callable
from multiprocessing.process import BaseProcess
from pathlib import Path

import msgspec

from rbfoundry.ledger.application import Application, Context, Reader, Rejected, Store, Wait
from rbfoundry.ledger.storage.folder import prepare_ledger, read_name, replica_folders, tell_name
from rbfoundry.net.credentials import Credentials, Role, ensure_credentials
from rbfoundry.net.layout import Address
from rbfoundry.net.ledger_client import LedgerClient
from rbfoundry.replica.incarnation import Incarnation
from rbfoundry.replica.process import run_replica

ALL = (1, 2, 3, 4, 5)


class WriteOnce:
    """A command is a map of keys to values, and a key keeps its first value. A query lists keys."""

    def apply(self, store: Store, command: bytes, context: Context) -> bytes:
        pairs = msgspec.msgpack.decode(command, type=dict[bytes, bytes])
        if context.role == Role.LEARNER:
            raise Rejected("a learner may not write")
        new = [key for key in pairs if store.get(key) is None]
        for key in new:
            store.put(key, pairs[key])
        return msgspec.msgpack.encode(len(new))

    def query(self, store: Reader, query: bytes, role: str) -> bytes | Wait:
        keys = msgspec.msgpack.decode(query, type=list[bytes])
        values = list(map(store.get, keys))
        answer = msgspec.msgpack.encode(values)
        return Wait(keys, answer) if None in values else answer


async def write(
    client: LedgerClient, pairs: dict[bytes, bytes], timeout: float | None = 120, bulk: bool = False
) -> int:
    """Returns how many keys were new."""
    return msgspec.msgpack.decode(await client.submit(msgspec.msgpack.encode(pairs), timeout, bulk=bulk))


async def read(
    client: LedgerClient, keys, wait: float = 0, timeout: float = 120
) -> dict[bytes, bytes | None]:
    answer = await client.query(msgspec.msgpack.encode(list(keys)), wait, timeout)
    return dict(zip(keys, msgspec.msgpack.decode(answer), strict=True))


def spoil(folder: Path, chance: random.Random) -> None:
    files = [path for path in sorted(folder.rglob("*")) if path.is_file() and "set-aside" not in str(path)]
    for path in chance.sample(files, chance.choice([1, 2, len(files)])):
        content = bytearray(path.read_bytes())
        for _ in range(3 if content else 0):
            content[chance.randrange(len(content))] ^= 0x55
        path.write_bytes(
            chance.choice([content, content, content[: len(content) // 2], chance.randbytes(99)])
        )
        if chance.random() < 0.2:
            path.unlink()


def obey_cuts(data: Path) -> None:
    """While `data` holds a file cut-N, replica N replicates with nobody. Clients still reach it."""
    receive, flags = Incarnation.receive, [str(data / f"cut-{number}") for number in ALL]

    def unless_cut(incarnation: Incarnation, message) -> None:
        if not any(
            os.access(flags[index], os.F_OK) for index in (incarnation.machine.index, message.header.sender)
        ):
            receive(incarnation, message)

    Incarnation.receive = unless_cut


def _replica(prepare: Callable[[], None] | None, *arguments) -> None:
    logging.basicConfig(level=os.environ.get("RIG_LOG", "WARNING"), format="%(asctime)s %(message)s")
    if prepare is not None:
        prepare()
    run_replica(*arguments)


class Rig:
    def __init__(self, data: Path, application: Application | None = None) -> None:
        self.data = data
        self.folders = prepare_ledger(data)
        self.credentials = data / "credentials"
        ensure_credentials(self.credentials)
        tell_name(data, self.credentials)
        self.application = application or WriteOnce()
        # A socket that is bound but not listening keeps a stopped replica's port, and refuses connections.
        self._reserved: list[socket.socket] = []
        self.addresses = [self.new_address() for _ in ALL]
        self.processes: dict[int, BaseProcess] = {}
        self._context = multiprocessing.get_context("forkserver")
        self._context.set_forkserver_preload([__name__])

    def __enter__(self) -> "Rig":
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self.processes)
        for reservation in self._reserved:
            reservation.close()

    @property
    def options(self) -> list[str]:
        return ["--replicas", ",".join(map(str, self.addresses)), "--credentials", str(self.credentials)]

    def change_ledger(self, data: Path, *clients: LedgerClient) -> None:
        """Go on with the ledger in `data`. The earlier credentials folder stays told the earlier ledger."""
        self.folders = replica_folders(data)
        self.credentials = shutil.copytree(self.credentials, data / "credentials")
        tell_name(data, self.credentials)
        for client in clients:
            client.directory.ledger = read_name(data)

    def new_address(self) -> Address:
        self._reserved.append(reservation := socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return Address.of(reservation)

    def client(self, role: Role = Role.WORKER) -> LedgerClient:
        return LedgerClient(self.addresses, Credentials(self.credentials, role))

    def start(self, *numbers: int, prepare: Callable[[], None] | None = None, listening: bool = True) -> None:
        """`prepare` runs first in each new process. Without `listening`, it binds its own socket."""
        identity = Credentials(self.credentials, Role.REPLICA)
        listeners = {number: socket.create_server(self.addresses[number - 1]) for number in numbers}
        for number, listener in listeners.items():
            given = listener if listening else listener.close()
            arguments = number, self.folders[number - 1], self.addresses, identity, self.application, given
            self.processes[number] = self._context.Process(target=_replica, args=(prepare, *arguments))
            self.processes[number].start()
            listener.close()

    def send_signal(self, number: int, signal_number: int) -> None:
        os.kill(self.processes[number].pid, signal_number)

    def kill(self, *numbers: int, signal_number: int = signal.SIGKILL) -> None:
        for number in numbers:
            if self.processes[number].is_alive():
                self.send_signal(number, signal_number)
        for number in numbers:
            self.processes.pop(number).join()

    def wipe(self, *numbers: int) -> None:
        for number in numbers:
            shutil.rmtree(self.folders[number - 1])

    def copy_disk(self, number: int) -> None:
        shutil.copytree(self.folders[number - 1], self.data / f"old-{number}")

    def put_back_old_disk(self, number: int) -> None:
        self.wipe(number)
        shutil.copytree(self.data / f"old-{number}", self.folders[number - 1])
