"""A dry run that was saved, to be applied later.

Applying one does not obey its steps. It decides again, from the inventory, the folder and the ledger as they
are now and from the saved orders and answers, and goes on only if that gives the same steps. So no edit of
the file can make an apply do what its steps do not show, or sign a protocol that is not proven.
"""

import dataclasses
import os
from collections.abc import Iterator, Sequence
from hashlib import sha256
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from rbfoundry import api
from rbfoundry.controller.certificates.files import FORMAT, check_format, pretty, read_json
from rbfoundry.core.errors import InputError
from rbfoundry.core.network import Network
from rbfoundry.fleet.answers.results import Result
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.reader import Group, ReadOptions
from rbfoundry.fleet.rollout import epochs
from rbfoundry.fleet.rollout.deciding import joined
from rbfoundry.fleet.rollout.differences import roster_changes
from rbfoundry.fleet.rollout.orders import Orders
from rbfoundry.fleet.rollout.records import Stamp, Step, record_of
from rbfoundry.fleet.rollout.writer import Decision, Rollout
from rbfoundry.system.durable import write_file

_WHAT = "a proposal, as `fleet --dry-run --save` writes it"
_REQUIREMENTS = {
    "fault": "fault model",
    "budget": "budget",
    "max_steps": "limit on steps",
    "max_delay": "limit on delay",
    "network_file": "network file",
}


class Refused(Exception):
    """A proposal or a dossier no longer holds, for each of these causes."""

    def __init__(self, *causes: str) -> None:
        super().__init__(joined(causes))
        self.causes = causes


class Places(Struct, frozen=True):
    """In a file they are relative to it, so that they can all be moved together."""

    inventory: str
    rollout: str
    mapping: str | None
    key: str | None


class Proposal(Struct, frozen=True, kw_only=True):
    format: int = FORMAT
    id: str = ""  # a digest of all the rest
    by: Stamp
    places: Places
    key: str | None  # the public key that must sign, unless it is yet to be made
    steps: list[Step]
    orders: dict[str, Orders]
    reading: ReadOptions
    groups: list[tuple[Group, str]]  # each with the id of its request
    requests: dict[str, api.Request]


def _digest(fields: dict[str, Any]) -> str:
    return sha256(msgspec.json.encode(fields | {"id": ""}, order="sorted")).hexdigest()[:32]


def require_room(path: Path) -> None:
    """A proposal replaces only another."""
    try:
        if path.exists() and path.stat().st_size:
            read_json(path, Proposal, _WHAT)
    except InputError:
        raise InputError(
            f"--save would overwrite {path}, which is no proposal: choose another file"
        ) from None


def propose(
    path: Path,
    places: Places,
    key: str | None,
    reading: ReadOptions,
    orders: dict[str, Orders],
    results: Sequence[Result],
    decision: Decision,
) -> str:
    """Saves a proposal, and returns its id."""
    # An inventory names its network files from the folder that it seems to be in, even if it is a link.
    relative = [
        one and os.path.relpath(Path(one).parent.resolve() / Path(one).name, path.parent.resolve())
        for one in msgspec.structs.astuple(places)
    ]
    proposal = Proposal(
        by=Stamp.now(),
        places=Places(*relative),
        key=key,
        steps=decision.steps,
        orders=orders,
        reading=reading,
        groups=[(result.group, result.request.id if result.request else "") for result in results],
        requests={
            request.id: msgspec.structs.replace(request, front=(), fronts=(), history=())
            for request in (result.request for result in results)
            if request and request.id
        },
    )
    try:
        fields = msgspec.json.decode(msgspec.json.encode(proposal))
        write_file(path, pretty(fields | {"id": _digest(fields)}))
    except (OSError, UnicodeEncodeError) as error:
        raise InputError(f"cannot write {path}: {getattr(error, 'strerror', error)}") from None
    return _digest(fields)


def load_proposal(path: Path) -> Proposal:
    fields = read_json(path, dict[str, Any], _WHAT)
    try:
        proposal = msgspec.convert(fields, Proposal)
    except msgspec.ValidationError as error:
        raise InputError(f"{path}: expected {_WHAT}: {error}") from None
    check_format(proposal.format)
    if proposal.id != _digest(fields):
        raise Refused(f"{path} was edited after it was saved, since its content no longer gives its id")
    home = path.parent.resolve()
    places = [one and os.path.relpath(home / one) for one in msgspec.structs.astuple(proposal.places)]
    return msgspec.structs.replace(proposal, places=Places(*places))


def results_for(proposal: Proposal, groups: Sequence[Group]) -> list[Result]:
    """The saved answers. Raises `Refused` unless the inventory still has the same `groups`."""
    saved = {group.name: (group, proposal.requests.get(request)) for group, request in proposal.groups}
    listed = {group.name for group in groups}
    moved = [f"{name} is no longer in the inventory" for name in saved if name not in listed]
    for group in groups:
        if group.name not in saved:
            moved.append(f"{group.name} is new in the inventory")
        elif how := joined(_edits(saved[group.name][0], group)):
            moved.append(f"{group.name} has changed in the inventory: {how}")
    if moved:
        raise Refused(*moved)
    return [Result(*pair) for pair in saved.values()]


def _edits(old: Group, new: Group) -> Iterator[str]:
    if new.problem or old.problem:
        if not (new.problem and old.problem):
            yield new.problem or "it can be read now"
        return
    yield from roster_changes(old.roster, new.roster)
    if old.options != new.options:
        yield "its node options were edited"
    for field, words in _REQUIREMENTS.items():
        if getattr(old, field) != (value := getattr(new, field)):
            yield f"its {words} is now {'blank' if value is None else value}"
    was, now = (one.network and _in_one_order(one.network.network) for one in (old, new))
    if was != now and old.network_file == new.network_file and old.faults == new.faults:
        yield f"{new.network_file} was edited"


def _in_one_order(network: Network) -> Network:
    """As it was read, whatever the order of the rows that it was read from."""
    ranked = network.ranked(sorted(network.nodes))
    domains = {domain: tuple(sorted(units)) for domain, units in ranked.domains.items()}
    regions = {domain: tuple(sorted(units)) for domain, units in ranked.regions.items()}
    return dataclasses.replace(ranked, domains=domains, spans=tuple(sorted(ranked.spans)), regions=regions)


def decide_again(proposal: Proposal, results: Sequence[Result], rollout: Rollout) -> Decision:
    """What is left to write, after any apply that was cut short. Raises `Refused` if anything has moved."""
    listed = [step.group for step in proposal.steps if step.state != "unlisted"]
    if listed != [one.group.name for one in results]:
        raise Refused("the proposal was edited, since it does not have one step for each group")
    writing = [step for step in proposal.steps if step.bundle]
    done = {file_name(step.group) for step in writing if _is_written(proposal, step, rollout)}
    orders = {name: own for name, own in proposal.orders.items() if name not in done}
    # Reporting the whole may have unblocked a group, which must wait for another proposal.
    is_whole = bool(done) and len(done) == len(writing)
    left = [Result(one.group, None) if file_name(one.group.name) in done else one for one in results]
    # Controllers come and go. A group that has recovered since was not approved, but need not stop the rest.
    blocked = {file_name(step.group) for step in proposal.steps if step.state == "blocked"}
    decision = rollout.decide(left, orders, blocked)
    moved = []
    for then, step in zip(proposal.steps, decision.steps[: len(results)], strict=False):
        if file_name(then.group) in done:
            if step.bundle or step.state == "blocked":
                moved.append(f"{then.group} was written, but must not be copied out: {step.why}")
        elif step.follows != then.follows:
            was, has = (one.follows or "no epoch" for one in (then, step))
            moved.append(f"{then.group} had {was} in {rollout.folder}, and has {has} now")
        elif not is_whole and _effect(step) != _effect(then):
            moved.append(f"{then.group} was to be {_in_words(then)}, and would now be {_in_words(step)}")
    if moved:
        raise Refused(*moved)
    return Decision([], [], []) if is_whole else decision


def _is_written(proposal: Proposal, step: Step, rollout: Rollout) -> bool:
    try:
        latest = rollout.latest(file_name(step.group))
        return bool(latest and record_of(rollout.folder, epochs.roster_of(latest)).proposal == proposal.id)
    except InputError:  # Deciding names the damage.
        return False


def _effect(step: Step) -> object:
    return step if step.bundle else (step.group, step.state)


def _in_words(step: Step) -> str:
    epoch = [f"epoch {step.epoch}", f"protocol {step.protocol}", f"bundle {step.bundle[:8]}"]
    details = joined([*epoch * bool(step.bundle), step.why])
    return f"{step.state} ({details})" if details else step.state
