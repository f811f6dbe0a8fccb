"""One member of a group: messages and time in, effects out. It does no I/O and starts no thread.

The runtime that drives it owns the sockets, the handshake, the disk's syncs and the one timer:

    machine = Machine(keys, chain, bundle, store, surroundings)
    after any call that gives it input, and whenever `machine.deadline` has come:
        if machine.tick():          # does the work that is due, and commits
            store.sync()            # in any thread; input may go on meanwhile, and `tick` then does nothing
            machine.synced()
        perform(machine.effects())

- *Syncs.* `effects` and readers give out only what is on disk, so the runtime needs no care of its own.
- *Links* are ordered and authenticated, and outlive epochs. The runtime keeps one to each of `peers`, names
  it by the peer's public key, and closes one that falls silent. Any frames may be lost with a connection,
  because each begins by repeating the current state.
- *Certificates.* The handshake passes newer ones to `take_certificate`, so that a new key can be let in.
  After that the machine passes them on itself.
- *Back-pressure.* A tick gives each link at most one frame, of about 64 KiB at most, and a congested link
  none. What waits is bounded, and urgent lanes go first. The runtime shares out the processor, by reading a
  costly peer more slowly, and holds the program's broadcasts back while `has_room` is false.
- *Positions.* A reader's position is in its `Reader`. The machine saves only the one given to `handled`.
"""

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.certificate import Chain, Entry
from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Event, Health
from rbfoundry.controller.machine.batches import Signer
from rbfoundry.controller.machine.effects import Effects, Surroundings, Traffic
from rbfoundry.controller.machine.store import Store
from rbfoundry.controller.machine.wire import EpochId, Message


class Reader:
    """Moves to `reader.py`."""

    position: int

    def read(self, limit: int = 1024) -> list[Event]:
        """The next events that are on disk: at most `limit`, and about 1 MiB. Expiry is judged now."""
        raise NotImplementedError


class Machine:
    chain: Chain  # the stored certificates, with all that it has been given since
    epoch: EpochId  # (0, 0) until it has entered one
    peers: dict[bytes, Entry]  # of the running epoch and the coming ones
    removed: bool  # an epoch without this key has begun, so the runtime should stop
    started: bool  # it has heard from its peers and caught up
    deadline: float  # the monotonic time at which `tick` is next due; infinite while a sync is under way
    busy: bool  # whether any timer but the heartbeat's is set
    traffic: dict[bytes, Traffic]

    def __init__(
        self,
        keys: Signer,
        chain: Chain,
        bundle: Bundle,
        store: Store,
        surroundings: Surroundings,
        limits: Limits = Limits(),  # noqa: B008
        *,
        first_start: bool = False,
    ) -> None:
        """`bundle` is for the chain's latest certificate, and the caller has checked its proofs.

        Raises `InputError` if the store is another key's or group's, or is not new at a `first_start`.
        """
        raise NotImplementedError

    def reconfigure(self, chain: Chain, bundle: Bundle) -> None:
        """Take new files. Raises `InputError`, and changes nothing, if they do not follow the last."""
        raise NotImplementedError

    def take_certificate(self, data: bytes) -> None:
        """From anyone. One that does not follow the chain is ignored."""
        raise NotImplementedError

    def connect(self, peer: bytes, known: int = 0) -> None:
        """Replaces any earlier connection. `known` is the number of the peer's latest certificate."""
        raise NotImplementedError

    def disconnect(self, peer: bytes) -> None:
        raise NotImplementedError

    def refuse(self, peer: bytes, reason: str) -> None:
        """A handshake in this peer's name has failed. Only health shows it."""
        raise NotImplementedError

    def set_congested(self, peer: bytes, congested: bool) -> None:
        raise NotImplementedError

    def receive(self, peer: bytes, frame: bytes) -> None:
        """Takes any bytes. A peer that sends what no correct member can is ignored until the next epoch."""
        raise NotImplementedError

    def on_message(self, peer: bytes, message: Message) -> None:
        raise NotImplementedError

    def say(self, peer: bytes, message: Message) -> None:
        raise NotImplementedError

    def send_status(self) -> None:
        """Tell every peer of any new vouches now, without waiting for the heartbeat."""
        raise NotImplementedError

    def check(self, payload: bytes) -> None:
        """Raises `InputError` for a payload that is too long, or that lacks an allowed prefix."""
        raise NotImplementedError

    def has_room(self, urgent: bool) -> bool:
        raise NotImplementedError

    def broadcast(
        self,
        payload: bytes,
        urgent: bool = False,
        *,
        time_ns: int | None = None,
        expires_ns: int | None = None,
        confirm: bool = False,
    ) -> int:
        """Returns a ticket, which `Effects.accepted` or `Effects.refused` will answer.

        `time_ns` is when the program handed the payload over. `confirm` says that it waits for `confirmed`.
        """
        raise NotImplementedError

    def is_confirmed(self, id: str) -> bool:
        """Raises `InputError` for an id that is not this member's, or is older than its history."""
        raise NotImplementedError

    def ask_confirmation(self, id: str) -> None:
        """Ask the peers about an unconfirmed broadcast now, without waiting for their heartbeats."""
        raise NotImplementedError

    def open_reader(self, after: int | None, *, from_oldest: bool = False) -> Reader:
        """Without `after` it begins after the last position given to `handled`, or else `from_oldest`.

        Raises `InputError` for a position that this disk cannot have given out.
        """
        raise NotImplementedError

    def handled(self, position: int) -> None:
        """The program is done with the events up to here. It may go back. `close` or a timer saves it."""
        raise NotImplementedError

    def health(self) -> Health:
        raise NotImplementedError

    def tick(self) -> bool:
        """Do what is due. Returns whether it has committed, so that the store must now be synced."""
        raise NotImplementedError

    def synced(self) -> None:
        raise NotImplementedError

    def effects(self) -> Effects:
        """Each is given out once."""
        raise NotImplementedError

    def close(self) -> None:
        """Commit what is left, for the runtime to sync. Not while a sync is under way. Closes no store."""
        raise NotImplementedError
