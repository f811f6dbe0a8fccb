"""The limits and times that one member runs under. Does no I/O."""

from dataclasses import dataclass, fields

from rbfoundry.core.errors import InputError

MAX_PAYLOAD = 1 << 20
DEFAULT_READER = "default"

_MAX_READER_NAME = 64


def check_payload(payload: bytes) -> None:
    if len(payload) > MAX_PAYLOAD:
        raise InputError(f"the payload has {len(payload):,} bytes: expected at most {MAX_PAYLOAD:,}")


def check_reader_name(name: str) -> None:
    if not (0 < len(name) <= _MAX_READER_NAME and name.isprintable()):
        raise InputError(
            f"the reader's name is {name[:100]!r}: expected 1 to {_MAX_READER_NAME} printable characters"
        )


@dataclass(frozen=True, slots=True)
class Timing:
    """Durations in seconds. They pace, retry and choose sources, and never decide what is true."""

    pace: float = 0.005  # between two batches of one lane; may be 0
    lag: float = 0.2  # how long a batch gets to arrive by itself, before it is fetched; may be 0
    save: float = 0.25  # how long the program's position may stay off the disk
    retry: float = 1.0  # the first pause before a request is repeated
    redial: float = 1.0  # the longest pause between two attempts to connect
    heartbeat: float = 3.0
    stall: float = 3.0  # the time over which a source's progress is judged
    overdue: float = 10.0  # how long a member or a broadcast may lag before health says so
    reroute: float = 600.0  # how long a route that has failed is avoided, while a dearer one works

    def __post_init__(self) -> None:
        for field in fields(self):
            value = getattr(self, field.name)
            if not (value >= 0 if field.name in ("pace", "lag") else value > 0):
                raise InputError(f"the time {field.name} is {value}: expected a positive number of seconds")


@dataclass(frozen=True, slots=True)
class Limits:
    """Every bound on a controller's memory and disk. Members of a group need not agree on them."""

    history_bytes: int = 1 << 30  # of batches kept on disk; each lane keeps its share whatever this is
    window: int = 2048  # own unconfirmed broadcasts in each lane
    window_bytes: int = 8 << 20  # the same in bytes; never more than a quarter of the group's share
    silence_seconds: float = 10.0  # a connection that is quiet for this long is made again
    slots: int = 64  # open instances in one lane; a status leaves after half as many
    payload_bytes: int = 16 << 20  # of memory for the bodies that one lane has yet to vouch for
    inline_bytes: int = 1 << 10  # a batch up to this size rides on a vote
    piece_bytes: int = 16 << 10  # a larger one travels in pieces of at most this size
    progress_bytes: int = 64 << 10  # a source makes progress while it serves this much a second
    timing: Timing = Timing()
    # Also sends short frames over UDP. With 20 ms between sites and 1% loss, the p99 falls from 126 ms to
    # under 100. It is off because it doubles the packets on links that may be billed, and firewalls must let
    # it through. Turn it on where links are long and lose packets. See journal/controller/shell-speed.md.
    datagrams: bool = False

    def __post_init__(self) -> None:
        for field in fields(self):
            value = getattr(self, field.name)
            if field.name not in ("timing", "datagrams") and not value > 0:
                raise InputError(f"the limit {field.name} is {value}: expected a positive number")
