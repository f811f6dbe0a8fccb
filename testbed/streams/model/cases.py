"""The bounds within which the models are searched, and for each clause a group that needs it."""

from dataclasses import replace
from functools import partial

from testbed.streams.model import following, member, order, recall, votes
from testbed.streams.model.delivery import LATE_DELIVERIES, Delivery
from testbed.streams.model.epochs import Epoch
from testbed.streams.model.explore import Model

Scenario = member.Scenario | order.Scenario | votes.Scenario | recall.Scenario | following.Scenario


def model_of(scenario: Scenario) -> Model:
    models = {member.Scenario: Delivery, order.Scenario: order.Order, votes.Scenario: votes.Votes}
    models |= {recall.Scenario: recall.Recall, following.Scenario: following.Following}
    return models[type(scenario)](scenario)


def _epochs(rosters: str, faults: int, liars: int) -> tuple[Epoch, ...]:
    """`abc bcd-a bcd!` is three epochs. The second calls a gone, and the third closes the others by force."""
    parts = ((*word.rstrip("!").partition("-"), word.endswith("!")) for word in rosters.split())
    return tuple(Epoch(roster, faults, liars, gone, force) for roster, _, gone, force in parts)


def crash(rosters: str, faults: int = 1, liars: int = 0, **bounds) -> member.Scenario:
    return member.Scenario(_epochs(rosters, faults, liars), **{"deaths": faults} | bounds)


def ranks(rosters: str, faults: int = 1, liars: int = 0, **bounds) -> order.Scenario:
    return order.Scenario(_epochs(rosters, faults, liars), **bounds)


def streams(roster: str, faults: int = 1, liars: int = 0, **bounds) -> following.Scenario:
    return following.Scenario(Epoch(roster, faults, liars), **bounds)


byzantine = partial(crash, liars=1)
mixed = partial(crash, faults=2, liars=1, deaths=1)  # byzantine:1,crash:1
carried = partial(ranks, twins=True, outlives=True)
forgetful = partial(votes.Scenario, 6, 1, 1)
emptied = recall.Scenario(6, 1, 1)
restored = recall.Scenario(6, 1, 1, is_image=True, answers_at_once=True)

QUICK = {
    "pair, two slots, a lost folder": crash("ab", slots=2, window=2, empties=1),
    "pair, both members replaced": crash("ab cd"),
    "pair, the peer renewed, a lost folder": crash("ab aB-b", moved="B", empties=1),
    "pair, the origin renewed, a lost folder": crash("ab Ab-a", moved="A", empties=1),
    "pair, a new key beside the old one": crash("ab aB-b"),
    "pair, a renewal and then the origin gone": crash("ab aB-b Bc-a", moved="B"),
    "pair, a renewal with the origin gone": crash("ab Bc-ab", moved="B"),
    "pair, two members gone in turn": crash("ab ac-b cd-a"),
    "three and then a pair, a stolen key": crash("abc bc cd", stolen="a", deaths=0),
    "three, two slots": crash("abc", slots=2),
    "four, two crashes, a slow protocol": crash("abcd", 2, is_slow=True),
    "three, an old folder": crash("abc", restores=1),
    "three, uniform, a lost folder": crash("abc", uniform=True, empties=1),
    "three, uniform, an old folder": crash("abc", uniform=True, restores=1),
    "three, the origin removed": crash("abc bcd"),
    "three, uniform, the origin gone": crash("abc bcd-a", uniform=True),
    "three, two keys renewed": crash("abc ABc-ab", moved="AB"),
    "three, a forced closing": crash("abc abc!"),
    "three, a stolen key": crash("abc bcd", stolen="a", deaths=0),
    "four, a lying peer": byzantine("abcd", lying="d"),
    "four, a lying origin": byzantine("abcd", lying="a"),
    "four, uniform, a lying origin": byzantine("abcd", uniform=True, lying="a"),
    "four, a change, a lying origin": byzantine("abcd abcd", lying="a"),
    "four, the origin renewed, a lying peer": byzantine("abcd Abcd-a", moved="A", lying="d"),
    "six, a liar and a crash": mixed("abcdef", lying="f"),
    "votes of four, a key renewed": votes.Scenario(4, 1, 0, "moved"),
    "votes of six, a lost folder": forgetful("empty"),
    "votes of six, a new key on an empty folder": forgetful("replaced"),
    "recall among six, a lost folder": emptied,
    "recall among six, an old folder whose peers answer at once": restored,
    "streams of a pair, a lost folder": streams("ab", streams=3, loss="empty"),
    "streams of three, an old folder": streams("abc", loss="image"),
    "streams of four, a liar": streams("abcd", 1, 1, streams=3, is_lying=True),
    "streams of six, a liar and a crash": streams("abcdef", 2, 1, is_lying=True),
    "order in a pair": ranks("ab", twins=True),
    "order of three, a change": ranks("abc ade", twins=True),
    "order in a pair that grows, a key renewed": ranks("ab abcd", renewed="b", twins=True),
    "order in a pair, a broadcast that outlives its epoch": carried("ab ac"),
    "order in a pair that grows, a broadcast that outlives its epoch": carried("ab acd"),
    "order of four": ranks("abcd", liars=1, twins=True),
    "order of five, a member gone": ranks("abcde abcdf-e", 2),
    "order of seven, a liar": ranks("abcdefg", 2, 1, lying="g", twins=True),
}

LONG = {
    "pair, three slots, a lost folder": crash("ab", slots=3, window=2, empties=1),
    "pair, two slots, the origin removed": crash("ab bc", slots=2),
    "pair, a change, an old folder": crash("ab ac", restores=1),
    "pair, two slots, an old folder": crash("ab", slots=2, restores=1),
    "pair, a member replaced, a lost folder": crash("ab ac", empties=1),
    "four, a lost folder": byzantine("abcd", empties=1),
    "five, two crashes, a lost folder": crash("abcde", 2, empties=1),
    "recall among seven, a lost folder": recall.Scenario(7, 1, 1),
    "recall among nine, two liars, a lost folder": recall.Scenario(9, 2, 1),
    "streams of three, a lost folder": streams("abc", streams=3, loss="empty"),
    "three streams of three, an old folder": streams("abc", streams=3, loss="image"),
    "streams of four, a lost folder": streams("abcd", 1, 1, loss="empty"),
    "streams of five, a lost folder": streams("abcde", 2, loss="empty"),
    "streams of six, a liar, an old folder": streams("abcdef", 2, 1, is_lying=True, loss="image"),
    "pair, two changes": crash("ab ac cd"),
    "three, two slots, a lost folder": crash("abc", slots=2, empties=1),
    "three, uniform, a member replaced": crash("abc abd", uniform=True),
    "three, the origin removed, a peer's folder lost": crash("abc bcd", empties=1, at_risk="b"),
    "three, two keys renewed, two slots": crash("abc ABc-ab", moved="AB", slots=2),
    "three, a forced closing and a change": crash("abc abc! abc"),
    "four, two keys renewed, a lying origin": byzantine("abcd aBCd-bc", moved="BC", lying="a"),
    "four, an old folder": byzantine("abcd", restores=1),
    "four, a peer renewed, a lying peer": byzantine("abcd aBcd-b", moved="B", lying="d"),
    "four, a lying peer's key replaced": byzantine("abcd aBcd-b", lying="b"),
    "four, a lying origin's key replaced": byzantine("abcd Abcd-a", lying="a"),
    "four, two slots, a lying origin": byzantine("abcd", slots=2, lying="a"),
    "four, two slots, a lying peer": byzantine("abcd", slots=2, lying="d"),
    "four, the origin removed, a lying peer": byzantine("abcd bcde", lying="d"),
    "four, two changes, a lying origin": byzantine("abcd abcd abcd", lying="a"),
    "votes of seven, a lost folder": votes.Scenario(7, 1, 1, "empty"),
    "votes of seven, two liars, a key renewed": votes.Scenario(7, 2, 0, "moved"),
    "order of seven, two lost folders": ranks("abcdefg", 3, empties=2),
}

_NEEDED_BY = {
    # Rules 1 to 3.
    "an empty folder learns its past": streams("abc", loss="empty"),
    "list what an honest set lists": streams("abc"),
    "come after the folder's last batch": streams("abc"),
    "come after the highest delivered batch": streams("abc", loss="empty"),
    # The end of a fault.
    "up once all peers have answered": crash("abcde", 2, empties=1),
    "up once it has what an honest set has shown": crash("ab", empties=1),
    "up once its peers' open slots have ended": crash("abc", uniform=True, empties=1),
    "all answer anew after a closing": crash("ab ac", empties=1),
    "not up while it cannot vote freely": forgetful("empty"),
    "reach each peer's stable count": emptied,
    "no vote comes back after a recovery": emptied,
    # Rule 4.
    "keep instances until a quorum shows them stable": restored,
    "begin nothing that an honest set shows stable": restored,
    "hold before voting": crash("abc abc", uniform=True),
    "no votes in earlier epochs": crash("abc bcd-a", uniform=True),
    "old protocols finish": byzantine("abcd abcd", lying="a"),
    "keep instances until stable": byzantine("abcd", lying="d"),
    "instances are saved": votes.Scenario(4, 1, 0, "restart"),
    "blank folders do not vote": forgetful("empty"),
    "votes are handed back": forgetful("empty"),
    "a vote handed back binds its voter to one batch": forgetful("empty"),
    "vote once a quorum lists an own stream": forgetful("empty"),
    "only a strong set shows a name as new": forgetful("empty"),
    "an image waits for open slots too": crash("abc", uniform=True, restores=1),
    # Rule 5.
    "pull what an honest set offers": streams("abc"),
    "only connected peers' counts are sure": streams("abcde", 2, loss="image"),
    "beside crashes only stable counts are sure": streams("abcdef", 2, 1, is_lying=True, loss="image"),
    "follow offers": crash("abc"),
    "follow only an honest set": byzantine("abcd", lying="d"),
    "trust earlier epochs": crash("ab cd"),
    "trust only epochs shown as open": crash("abc bcd", stolen="a", deaths=0),
    "group files carry closings": crash("abc bc cd", stolen="a", deaths=0),
    "vouch for held stable batches": crash("abcd", 2, is_slow=True),
    "vouch for held ended batches": crash("abc abc", uniform=True),
    # Rule 6.
    "earlier epochs wait for a quorum": crash("abc abc", uniform=True),
    "removed members wait for a lasting set": crash("ab cd-a"),
    "uniform waits for a quorum": crash("abcde abcde", 2, uniform=True),
    "followers wait for a quorum": mixed("abcdef", lying="f"),
    "stable counts": byzantine("abcd abcd bcde", lying="d"),
    # Rule 7.
    "confirm needs a lasting set": crash("ab"),
    "receipts are of one epoch": crash("ab bc-a"),
    "receipts need low marks": crash("abc", slots=2, window=2, uniform=True),
    "a higher stream ends confirming": ranks("abc"),
    "rank by a strong set": ranks("abc"),
    "rank in each open epoch": ranks("abc ade"),
    "rank by peers in the origin's epoch": ranks("abc ade", twins=True),
    "an earlier epoch's lasting set must count": carried("ab ac"),
    "a strong set must show the closing": carried("ab ac"),
    "a renewed seat is not gone": ranks("ab abcd", renewed="b"),
    "loose slots are no receipts": mixed("abcdef bcdegh-af", lying="f"),
    # Rule 8.
    "echo marks": crash("abc", slots=2),
    "echo only an honest set's marks": byzantine("abcd", slots=2, lying="d"),
    "delete below a quorum's marks": byzantine("abcd", slots=2, lying="d"),
    "delete below its own mark": crash("ab", slots=2, window=2, empties=1),
    "skip": crash("abc", slots=2),
    # Rule 9.
    "owe held batches": crash("ab bc", is_slow=True),
    "loose slots are not owed": mixed("abcdef bcdegh-af", lying="f", deaths=0),
    "closed epochs owe only stable batches": byzantine("abcd abcd! abcd", deaths=0),
    "drain to a lasting set": crash("ab ac"),
    "closing awaits removed members": crash("ab cd"),
    "a closing waits for all to enter": ranks("abc ade"),
    "exit once a lasting set knows": crash("ab ac"),
    # A new key takes its name's seat.
    "seat": byzantine("abcd aBcd-b", moved="B", lying="d"),
    "a seat counts once": byzantine("abcd aBCd-bc", moved="BC", lying="a"),
    "a seat's vote passes only with its folder": forgetful("replaced"),
    "a new key owes its seat's batches": crash("ab aB-b Bc-a", moved="B"),
    "closing awaits new keys": crash("ab Bc-ab", moved="B"),
}

WITHOUT = {clause: replace(scenario, without=clause) for clause, scenario in _NEEDED_BY.items()}

# What the contract does not promise. Each of these fails with every rule in place.
LIMITS = {
    "a key stolen before a member knows of the closing": crash(
        "abc bcd", stolen="a", deaths=0, without="keys are safe until all know of the closing"
    ),
    "a stolen key and a lost folder whose group file predates the closing": crash(
        "abc bcd", stolen="a", deaths=0, empties=1
    ),
    "a stolen key and a newcomer to a pair whose group file predates the closing": crash(
        "ab bc", stolen="a", deaths=0
    ),
    "an old folder that votes before its last witness has answered": recall.Scenario(6, 1, 1, is_image=True),
    "an empty folder whose past a liar and a slow member hide": streams(
        "abcdef", 2, 1, is_lying=True, loss="empty"
    ),
    "a removed member's delivery after its closing, beside a lost folder": crash(
        "ab ac", empties=1, without=LATE_DELIVERIES
    ),
    "a second copy beside a lost folder, with n at most 3f": ranks("abcde", 2, empties=1, twins=True),
    "a second copy beside a gone key, with n at most 3f": ranks("abcde abcdf-e", 2, twins=True),
}
