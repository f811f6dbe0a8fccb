"""What the rules keep in a member's store: the keys of the rows, and what each row holds."""

from typing import NamedTuple

import msgspec

from rbfoundry.controller.streams.wire import NOWHERE, Header, Order, Place, Stream

# A key is one of these, and then what is named. Those of the log and its readers begin with "L".
# A pair's folder of release 0.8.0 may have a few rows under "N", which nothing reads.
FOLDER = b"F"  # nothing: the `Folder`
CERTIFICATE = b"C"  # number
DRAINED = b"D"  # number, key: that member's signature
BUNDLE = b"P"  # digest
STREAM = b"S"  # stream: a `SavedStream`
PROGRESS = b"W"  # stream, lane: its `Progress`
MARK = b"M"  # lane, name: a `Place`
RECORD = b"R"  # stream, lane, slot: a `Record`
BODY = b"B"  # stream, lane, slot
INSTANCE = b"I"  # stream, lane, slot: a `SavedInstance`
OWN = b"O"  # digest: an `OwnBatch`
OWED = b"Q"  # nothing: what the member `Owed` when it entered its epoch
CLAIMS = b"H"  # number, name: the counts that this survivor of that forced closing had to hand on
PLEDGES = b"G"  # stream, lane: by slot, the only batch that it will take on a survivor's word
DUES = b"J"  # lane, name: the places in forcibly closed epochs that delivered batches have followed
RECEIPT = b"T"  # nothing: its own `Receipt`
KEPT = b"K"  # key: what it has `Kept` for that peer

Life = tuple[int, int]  # the epoch and the rank of a stream, which date the votes that its origin casts


class Folder(msgspec.Struct):
    """What a data folder knows of itself and of its epochs."""

    key: bytes
    since: int  # it has been its name's folder from this epoch on
    fingerprint: str = ""  # of the place where it last ran
    blank: bytes = b""  # a random id, from an empty start until its votes have been handed back
    is_copy: bool = False  # it was found in another place than it had last run in, so it may be old
    is_new: bool = False  # it votes, since no earlier stream of its name is known, but some peers are unheard
    known: Life = (0, 0)  # its latest stream that a quorum has listed, and so would show to a later folder
    settled: Life = (0, 0)  # every peer has had its chance to hand back the votes from before this one
    abstains_before: int = 0  # it has lost votes that an earlier key cast in an epoch before this one
    rival: Order = NOWHERE.order  # the highest stream of its name that another folder has opened
    entered: int = 0
    closed: int = 0  # the epochs before this one are closed
    drained: int = 0  # the last epoch for which it has signed `drained`
    forgotten: int = 0  # it has given up its unfinished batches of the epochs before this one
    agreed: int = 0  # the last epoch in which a quorum has shown the same bundle
    bundles: dict[int, bytes] = {}  # the digest for each open epoch
    secrets: dict[bytes, bytes] = {}  # with which each of its keys has tagged its votes
    met: dict[str, bytes] = {}  # the id of the latest process that it has met of each name, its own too
    starts: dict[bytes, int] = {}  # the log's number for each of its own latest processes
    paid_until: float = 0  # the Unix time by which its peers will have made up for the streams that it opened

    @property
    def votes_since(self) -> int:
        """The first epoch in which it has all the votes of its seat."""
        return max(self.since, self.abstains_before)


class SavedStream(NamedTuple):
    stream: Stream
    mine: bool
    ranked: bool
    first_hand: bool


class Progress(msgspec.Struct, array_like=True):
    """How far a member is in one lane of one stream. The first eight fields count slots."""

    count: int = 0  # vouched for or skipped
    stable: int = 0
    done: int = 0  # delivered or reported as missed
    held: int = 0  # at least `count`; the batches between the two are on disk
    low: int = 0  # the batches from here up to `held` are on disk
    signed: int = 0  # by this folder
    judged: int = 0  # of those, the ones that are confirmed or never will be
    confirmed: int = 0  # up to the last that is
    tip: bytes = b""  # how the digest of the last vouched batch begins
    counter: int = 0  # one above that of the last delivered broadcast
    weight: int = 0  # of all that it has vouched for
    steps: list[tuple[int, int]] = []  # some recent slots, each with the weight before it
    kept: int = 0  # the weight of the batches on disk
    loose: int = 0  # how many of its last slots it has taken on others' word, where those may all fail


class Record(NamedTuple):
    digest: bytes
    header: Header
    entry: int = 0  # its number in the log, once it is delivered


class OwnBatch(NamedTuple):
    stream: bytes
    urgent: bool
    slot: int
    lines: int
    failure: str = ""  # why it will never be confirmed


class SavedInstance(NamedTuple):
    candidates: list[tuple[Header, dict[int, bytes]]]  # each with the votes for it, and their tags
    cast: list[tuple[bytes, int, int]]  # this member's votes: the digest, the type and the receiving ranks
    recalled: list[bytes]  # the digests of votes that it had forgotten
    unused: tuple[object, ...] = ()  # Release 0.9.0 kept intents without their types.
    intents: tuple[tuple[bytes, int, int, bytes], ...] = ()  # the digest, rank, type and tag of each


class Owed(NamedTuple):
    counts: list[tuple[bytes, bool, int]]  # by stream and lane
    marks: list[tuple[str, bool, Place]]  # by name and lane


def row_key(stream: bytes, urgent: bool) -> bytes:
    return stream + bytes([urgent])


def slot_key(table: bytes, row: bytes, slot: int) -> bytes:
    return table + row + slot.to_bytes(8)
