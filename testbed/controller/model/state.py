"""A state of the model."""

from typing import NamedTuple

from testbed.controller.model.setting import NOWHERE


class Violation(Exception):
    pass


class Member(NamedTuple):
    epoch: int = 0  # 0 until it has joined
    held: int = 0
    delivered: int = 0
    skipped_to: int = NOWHERE
    missed: bool = False
    old_to: int = NOWHERE
    headers: int = 0  # old heads, of which it has only the header
    accepted: int = 0
    taken: int = 0  # vouched for in the batch's own epoch
    forgot: int = 0  # delivered, and the hash is dropped
    decided: int = 0  # by the last epoch's protocol
    stopped: int = 0  # the last epoch's instances that it has dropped
    named: tuple[int, ...] = ()  # its handover, by epoch
    vouched: tuple[int, ...] = ()  # by epoch


class State(NamedTuple):
    members: tuple[Member, ...]
    signed: int
    chosen: int = 0  # decided anywhere
    issued: bool = True  # whether the last epoch has been signed or asked for
    copy: Member | None = None  # of the loser's folder
    lost: Member | None = None  # what the loser had said and delivered when it lost its folder
    shown: int = NOWHERE  # the place that the origin then showed it


def put(items, at, item):
    return (*items[:at], item, *items[at + 1 :])
