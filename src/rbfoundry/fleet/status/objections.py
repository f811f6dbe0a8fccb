"""Asks a group's controllers, before it gets a further epoch, whether anything speaks against that."""

from collections.abc import Callable, Mapping, Sequence
from itertools import permutations
from typing import NamedTuple

from rbfoundry.controller.certificates.certificate import Chain
from rbfoundry.controller.certificates.changes import UnsafeChange, check_changes_since, exposure
from rbfoundry.controller.certificates.closing import Drained
from rbfoundry.controller.certificates.locked_keys import StoredKeys
from rbfoundry.controller.certificates.quorums import Quorums
from rbfoundry.controller.group import Group, Keys
from rbfoundry.controller.queries import Report
from rbfoundry.controller.streams.epochs import Epoch
from rbfoundry.core.protocol import mask
from rbfoundry.fleet.status.assessment import assess, detours, possible_epochs
from rbfoundry.fleet.status.exposed import faults_in, may_be_away, needs_links
from rbfoundry.fleet.status.survey import Survey, survey_all

_OR_OFFLINE = "or go on regardless with --offline"
_OUT_OF_REACH = "unreachable", "refused"
_NOTHING_TO_FORCE = "its earlier epochs have closed by themselves, so leave out --close"


class Heard(NamedTuple):
    """What a group's controllers have shown. A text is empty unless it holds."""

    stale: str = ""  # how the rollout is out of date
    unheard: str = ""  # too few have answered to rule that out
    not_up: str = ""  # not all are up in the latest epoch
    epochs: tuple[int, ...] = ()  # that the group may be running
    taken: tuple[str, ...] = ()  # the addresses at which another group's controllers answer
    outdated: tuple[str, ...] = ()  # those that answer with a key that has been replaced
    drained: tuple[Drained, ...] = ()  # unchecked
    absent: tuple[str, ...] = ()  # those that have shown no key, or that by their own word reach no quorum
    unwell: tuple[str, ...] = ()  # those that are not up by their own word, since a liar may accuse any
    files: Mapping[str, int] = {}  # the epoch of the files that each has started with, if it says
    cuts: tuple[tuple[str, str], ...] = ()  # in both orders, two that each say the other is out of reach
    detours: tuple[tuple[str, str], ...] = ()  # the ends of each link that the controllers go round


Ask = Callable[[Sequence[Group], Keys], dict[str, Heard]]


def hear(groups: Sequence[Group], key: Keys) -> dict[str, Heard]:
    return {survey.group.name: _heard(survey) for survey in survey_all(groups, key)}


def _heard(survey: Survey) -> Heard:
    group, status, answers = survey.group, assess(survey), survey.answers
    keys, problems = {answer.key for answer in answers.values()}, "; ".join(status.problems)
    epochs = [one.number for one in possible_epochs(survey)]
    if status.epoch is None:  # Those that refuse the status key still show which certificates they have.
        epochs += [answer.newest for answer in answers.values() if answer.key]
    is_heard = any(
        Quorums(one).is_quorum(mask(at for key, at in one.index.items() if key in keys))
        for one in filter(None, map(survey.chain.get, epochs))
    )
    are_up = status.epoch == status.rollout_epoch and all(member.up for member in status.members)
    taken = [one.address for one in group.members if one.name in answers and answers[one.name].is_stranger]
    outdated = [name for name, one in answers.items() if one.key and one.key not in group.certificate.index]
    texts = survey.why_stale, problems * (not is_heard), problems * (not are_up)
    reports = {name: answer.report for name, answer in answers.items() if answer.report}
    absent = [name for name, one in answers.items() if not one.key or _is_cut_off(one.report, survey.chain)]
    unwell = [name for name, report in reports.items() if report.members.get(name) != "up"]
    lost = {(a, b) for a, b in permutations(reports, 2) if reports[a].members.get(b) in _OUT_OF_REACH}
    return Heard(
        *texts,
        tuple(epochs),
        tuple(taken),
        tuple(outdated),
        tuple(survey.drained),
        tuple(absent),
        tuple(unwell),
        {name: report.started_epoch or report.files_epoch for name, report in reports.items()},
        tuple(sorted(pair for pair in lost if pair[::-1] in lost)),
        tuple(pair for one in possible_epochs(survey) for pair in detours(survey, one)),
    )


def _is_cut_off(report: Report | None, chain: Chain) -> bool:
    """A controller may answer its operator over one network, and its peers over another."""
    if report is None or (running := chain.get(report.epoch)) is None:
        return False
    lost = (at for at, name in enumerate(running.names) if report.members.get(name) in _OUT_OF_REACH)
    return not Quorums(running).is_quorum(~mask(lost))


def staleness(heard: Heard) -> str:
    return heard.stale and (
        f"{heard.stale}. Another epoch could split the group, so first restore the rollout's latest copy"
    )


def against_first(taken: Sequence[str]) -> str:
    """`taken` has the addresses at which a group answers that the rollout does not know."""
    if not taken:
        return ""
    return (
        f"a controller runs at {taken[0]}, in a group that the rollout lacks, and new files would replace "
        f"its key. Restore the rollout's latest copy, stop that controller, {_OR_OFFLINE}"
    )


def against_next(
    heard: Heard, coming: Group, keys: Sequence[StoredKeys], before: Group, needs_all_up: bool
) -> str:
    if heard.stale:
        return staleness(heard)
    if heard.unheard:
        return (
            f"too few of its controllers answer to show which epoch it runs: {heard.unheard}. "
            f"Reach them, {_OR_OFFLINE}"
        )
    if needs_all_up and heard.not_up:
        return (
            f"this step needs every controller up in epoch {before.epoch}, but {heard.not_up}. "
            f"Wait for that, {_OR_OFFLINE}"
        )
    for name in heard.outdated:
        if name in coming.names and name not in (own.member for own in keys):
            return (
                f"{name} runs with a key that was replaced, and its new one is not here. Restart it with "
                f"that one, or if it never got it, pass --new-key {coming.name} {name}"
            )
    for one in before.certificate.members:
        if one.name in heard.absent and one.key not in (*coming.certificate.keys, *coming.certificate.gone):
            return (
                f"{one.name} is to leave and cannot be reached, so the group would wait for it. Start it, "
                f"or if it is dead, pass --gone {coming.name} {one.name}"
            )
    if not heard.epochs:
        return ""
    closed = before.with_drained(heard.drained).closed_before
    if coming.certificate.force:
        is_needless = closed == before.epoch and not coming.certificate.gone
        return _NOTHING_TO_FORCE if is_needless else _against_waiting(heard, coming, before, coming.epoch)
    if danger := exposure(before.chain, closed, coming.chain):
        return (
            f"its epochs before {before.epoch} are still open, so a new key would trust {danger}. Wait until "
            f"they close, or name a dead controller with --gone {coming.name} CONTROLLER"
        )
    for running in before.chain.after(min(heard.epochs) - 1):
        try:
            check_changes_since(running, coming.chain)
        except UnsafeChange:
            return (
                f"its controllers may still run epoch {running.number}, from which this change could lose "
                f"confirmed broadcasts. Wait until all are up in epoch {before.epoch}"
            )
    given = heard, coming, before, min(closed, *heard.epochs)
    return _against_stopping(*given) or _against_waiting(*given)


def _against_stopping(heard: Heard, coming: Group, before: Group, first_open: int) -> str:
    """A running controller stops once its key is written off, so its group must have a fault left.

    One that is recovering counts as a fault, and may still be needed for a quorum. So does one end of a
    link that is down.
    """
    idle, gone = {*heard.absent, *heard.outdated}, coming.certificate.gone
    down = {*idle, *heard.unwell}
    stopped = [one.name for one in before.certificate.members if one.key in gone and one.name not in idle]
    for epoch in reversed(before.chain.after(first_open - 1)) if stopped else ():
        faults = faults_in(epoch, coming.chain, down)
        for ends in heard.cuts:
            if set(ends) <= set(epoch.names) - set(faults):
                faults.append(ends[0])
        if (others := [name for name in faults if name not in stopped]) and not may_be_away(epoch, faults):
            return (
                f"{', '.join(stopped)} would stop while epoch {epoch.number} also lacks {', '.join(others)}, "
                "which is more than it survives. Replace a dead controller first, or wait until all are up "
                f"and the earlier epochs have closed, {_OR_OFFLINE}"
            )
        if cut := needs_links(epoch, faults, heard.detours):
            return (
                f"{', '.join(stopped)} would stop while the link between {' and '.join(cut[0])} is down, "
                f"which is more than it survives. Repair that link first, {_OR_OFFLINE}"
            )
    return ""


def _against_waiting(heard: Heard, coming: Group, before: Group, first_open: int) -> str:
    """A new epoch must be able to do without the absent controllers that it does nothing to bring back.

    Every member waits for a strong set of each open epoch, and a new one is a fault until all have answered.
    """
    old, new = before.certificate, coming.certificate
    kept = {(member.key, member.address) for member in new.members} if new.archive == old.archive else set()
    staying = [each.name for each in old.members if (each.key, each.address) in kept]
    dead = [name for name in staying if name in heard.absent]
    names = ", ".join(dead)
    remedy = f"Repair or replace {names} first or in this change, {_OR_OFFLINE}"

    def would_wait(*without: str) -> bool:
        return not all(
            Epoch(epoch).is_strong(mask(at for at, name in enumerate(epoch.names) if name not in without))
            for epoch in coming.chain.after(first_open - 1)
        )

    if dead and would_wait(*dead):
        return f"without {names}, it would send only alarms after any change, and confirm nothing. {remedy}"
    for name in (name for name in staying if name not in dead):
        lost = [other for one, other in heard.cuts if one == name and other in staying]
        if lost and would_wait(*dead, *lost):
            return (
                f"{name} cannot reach {', '.join(lost)}, so it would send only alarms after any change, and "
                f"confirm nothing. Repair that link first, {_OR_OFFLINE}"
            )
    if not dead:
        return ""
    faults = [name for name in new.names if name in (*heard.absent, *heard.unwell) or name not in old.names]
    if not may_be_away(new, faults):
        return (
            f"while {names} cannot be reached, {', '.join(faults)} would count as faults, "
            f"which is more than it survives. {remedy}"
        )
    return ""
