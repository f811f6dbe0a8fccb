"""Ways to shorten an alarm's delay that the controller does not use. See journal/controller/shell-speed.md.

It patches the controller of release 0.7.0, so run it in a checkout of commit da520680:

    VARIANTS=lazy,sodium python benchmarks/alternatives/controller_delay.py loopback

It takes the options of benchmarks/controller/targets.py. `sodium` needs PyNaCl.
"""

import os
import runpy
import sys
from contextlib import suppress
from pathlib import Path

from rbfoundry.controller.driver import Driver
from rbfoundry.controller.keys import _message
from rbfoundry.controller.machine.effects import Effects
from rbfoundry.controller.machine.member import Machine
from rbfoundry.controller.saver import Saver

BENCHMARK = Path(__file__).resolve().parents[1] / "controller"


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


if __name__ == "__main__":
    if sys.argv[-1].startswith("{"):  # a member, with its plan
        for name in filter(None, os.environ.get("VARIANTS", "").split(",")):
            {each.__name__: each for each in (lazy, sodium, inline)}[name]()
        runpy.run_path(str(BENCHMARK / "member.py"), run_name="__main__")
    else:
        sys.path.insert(0, str(BENCHMARK))
        import targets

        targets.MEMBER = Path(__file__).resolve()
        targets.main()
