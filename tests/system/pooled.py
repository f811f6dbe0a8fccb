"""Work for a pool's processes, which import it by name."""

import gc
import os
import signal
import socket
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from rbfoundry.ledger.application import Rejected
from rbfoundry.ledger.state import Outcome
from rbfoundry.net import ledger_wire as wire
from rbfoundry.system import pools


class Measuring:
    def vet(self, command: bytes) -> bytes:
        if command.startswith(b"bad"):
            raise Rejected("it is bad")
        return b"%d %d" % (len(command), os.getpid())


def die_inside_a_reply():
    (caller,) = (one for one in gc.get_objects() if type(one) is socket.socket)
    caller.sendall(pools._framed(bytes(1000))[:500])
    os.kill(os.getpid(), signal.SIGKILL)


def leading(save) -> SimpleNamespace:
    return SimpleNamespace(
        machine=SimpleNamespace(index=0, leadership=True),
        has_room=lambda needed, lane: True,
        locate=AsyncMock(return_value=wire.Redirect(0)),
        failure=Mock(done=lambda: False),
        save=lambda command, lane, is_wanted: save(command),
        saving=save,
    )


async def vetted(intake, command: bytes, bulk: bool = False) -> Outcome:
    leader = leading(AsyncMock(side_effect=lambda saved: Outcome(saved.findings)))
    return await intake.submit(leader, wire.Submit(b"", 0, 0, command, bulk), "worker")
