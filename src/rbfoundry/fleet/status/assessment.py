"""Judges a group by its controllers' answers, some of which may be lies. Does no I/O.

No controller's own margin is believed, nor its word that another is well. A member counts as up only if it
says so itself, and if one member says that another is not up, one of the two counts as a fault. So a liar can
hide no fault that correct members see.
"""

from collections.abc import Iterable, Iterator
from typing import Literal, get_args

import msgspec

from rbfoundry.controller.certificates.certificate import Certificate
from rbfoundry.controller.certificates.margin import (
    OF_THE_MARGIN,
    Margin,
    allows_cut,
    cover,
    left_before_closing,
)
from rbfoundry.controller.certificates.quorums import Quorums
from rbfoundry.controller.queries import Report
from rbfoundry.controller.routes import may_be_cut
from rbfoundry.controller.streams.health import Wait
from rbfoundry.core.pairs import Pairs, listed, pairs_of
from rbfoundry.core.protocol import mask, ranks
from rbfoundry.fleet.status.credential import OldOptions
from rbfoundry.fleet.status.query import Answer
from rbfoundry.fleet.status.survey import Survey

Verdict = Literal[  # the most urgent first
    "outside model",
    "no answer",
    "rollout stale",
    "held up",
    "no margin",
    "degraded",
    "drift",
    "warning",
    "not asked",
    "ok",
]
_HELD_UP = tuple(wait.value for wait in (Wait.SENDING, Wait.LISTING, Wait.RANKING, Wait.ADMITTING))
Disputes = set[tuple[int, int]]  # a member, and one that it does not show as up


class MemberStatus(msgspec.Struct, frozen=True):
    name: str
    address: str
    site: str | None
    up: bool
    epoch: int | None
    files_epoch: int | None
    problem: str | None
    warnings: list[str]


class GroupStatus(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    verdict: Verdict
    faults: tuple[str, ...] = ()
    margin: int | None = None
    full_margin: int | None = None  # with every member up
    exposed_sites: list[str] = []  # whose loss the model covers only with fewer faults than there are now
    epoch: int | None = None
    rollout_epoch: int | None = None
    problems: list[str]
    members: list[MemberStatus] = []


def by_urgency(groups: Iterable[GroupStatus]) -> list[GroupStatus]:
    return sorted(groups, key=lambda one: (get_args(Verdict).index(one.verdict), one.margin or 0, one.name))


def assess(survey: Survey, old_options: OldOptions | None = None) -> GroupStatus:
    """If the answers leave open which epoch the group runs, the one with the least margin counts."""
    statuses = (_assess_in(survey, certificate, old_options or {}) for certificate in possible_epochs(survey))
    return min(statuses, key=lambda status: status.margin or 0)


def _assess_in(survey: Survey, certificate: Certificate, old_options: OldOptions) -> GroupStatus:
    latest = survey.chain.latest
    quorums, reports, names = Quorums(certificate), _reports(survey, certificate), certificate.names
    well = _well(reports, certificate)
    disputes = {
        (one, other)
        for one in ranks(well)
        for other in ranks(well)
        if reports[one].members.get(names[other]) != "up"
    }
    charges = [
        mask({one, other})
        for one, report in reports.items()
        for other, name in enumerate(names)
        if report.members.get(name) == "liar"
    ]
    cut = _cut_links(reports, certificate)
    proof, up = _with_liars(Margin(certificate, cut=cut), well, disputes, charges)
    down = {name for at, name in enumerate(names) if not up >> at & 1}
    unclosed = _left_before_closing(survey, certificate, down) if reports else {}
    margin = min([proof.faults_left(up), *unclosed.values()]) if reports else None
    uncovered = proof.uncovered(up)
    members = list(_members(survey, certificate, up & ~uncovered, uncovered, disputes))
    exposed = _exposed_sites(certificate, up, cut)
    drifts = bool(reports) and certificate.number < survey.group.epoch
    outdated = [
        (member.name, f"last read the files of epoch {member.files_epoch}")
        for member in members
        if member.up and (member.files_epoch or 0) < certificate.number
    ]
    outdated += [
        (names[at], f"has the node options of epoch {report.started_epoch}, and needs a restart")
        for at, report in reports.items()
        if report.files_epoch >= survey.group.epoch and report.started_epoch in old_options.get(names[at], ())
    ]
    holds: dict[Verdict, object] = {
        "outside model": margin is not None and margin < 0,
        "rollout stale": survey.why_stale,
        "no answer": margin is None,
        "held up": any(text.startswith(_HELD_UP) for one in reports.values() for text in one.warnings),
        "no margin": margin == 0 and (up != quorums.everyone or cut),
        "degraded": up != quorums.everyone or cut,
        "drift": drifts or outdated or unclosed,
        "warning": any(member.warnings for member in members),
        "ok": True,
    }
    problems = [
        survey.why_stale,
        f"epoch {latest.number} {_progress(survey)}" if drifts else "",
        *_together((member.name, member.problem) for member in members if member.problem),
        *(f"the link between {one} and {other} is down" for one, other in detours(survey, certificate)),
        *_together(outdated),
        *_together((name, "counts as a fault until the earlier epochs close") for name in unclosed),
        f"it cannot now lose the site {' or '.join(exposed)}" if exposed else "",
        *_together((member.name, f"warns that {text}") for member in members for text in member.warnings),
    ]
    return GroupStatus(
        name=survey.group.name,
        verdict=next(verdict for verdict, is_so in holds.items() if is_so),
        faults=certificate.faults,
        margin=margin,
        full_margin=Margin(certificate).faults_left(quorums.everyone),
        exposed_sites=exposed,
        epoch=certificate.number if reports else None,
        rollout_epoch=survey.group.epoch,
        problems=list(filter(None, problems)),
        members=members,
    )


def _left_before_closing(survey: Survey, running: Certificate, down: set[str]) -> dict[str, int]:
    """The signatures are checked only if a key is gone that the rollout does not know to be closed out."""
    group, chain = survey.group, survey.chain
    if survey.why_stale or chain.gone(running.number) <= chain.gone(group.closed_before):
        return {}
    return left_before_closing(chain, group.with_drained(survey.drained).closed_before, running.number, down)


def _reports(survey: Survey, certificate: Certificate) -> dict[int, Report]:
    """Of the members that say they run this certificate, by their place in it."""
    return {
        certificate.index[answer.key]: answer.report
        for answer in survey.answers.values()
        if answer.report and answer.report.epoch == certificate.number and answer.key in certificate.index
    }


def _cut_links(reports: dict[int, Report], certificate: Certificate) -> Pairs:
    """The pairs that have a link, and yet reach each other only through relays."""
    return pairs_of(
        (one, other)
        for one, report in (reports.items() if certificate.layout else ())
        for other, name in enumerate(certificate.names)
        if name in report.relayed and one != other and may_be_cut(certificate.adversary, one, other)
        if certificate.network.links[one][other]
    )


def detours(survey: Survey, certificate: Certificate) -> list[tuple[str, str]]:
    """The same by name."""
    cut = _cut_links(_reports(survey, certificate), certificate)
    return [(certificate.names[one], certificate.names[other]) for one, other in listed(cut)]


def _exposed_sites(certificate: Certificate, up: int, cut: Pairs) -> list[str]:
    """Those whose loss the model covers only with fewer faults. A site takes the routes through it along."""
    if certificate.layout is None:
        return []
    network, down = certificate.network, (1 << certificate.n) - 1 & ~up

    def is_covered(faulty: int, cut: Pairs) -> bool:
        return any(
            not faulty & ~one.faulty and allows_cut(one, cut) for one in certificate.adversary.placements
        )

    return [
        site
        for site in (sorted({*network.sites, *network.transits}) if is_covered(down, cut) else ())
        for nodes, routed in [(network.sites.get(site, 0), network.transits.get(site, 0))]
        if is_covered(nodes, routed) and not is_covered(down | nodes, cut | routed)
    ]


def possible_epochs(survey: Survey) -> list[Certificate]:
    """The earliest that a member runs and that is not over, and any that as many or an honest set run."""
    claims = [
        (one, members)
        for one in survey.chain
        if (members := mask(_reports(survey, one))) and not _is_over(survey, one)
    ]
    return [
        one
        for one, members in reversed(claims)
        if members.bit_count() >= claims[0][1].bit_count() or Quorums(one).is_honest(members)
    ] or [survey.chain.latest]


def _is_over(survey: Survey, certificate: Certificate) -> bool:
    """Whether a correct member has gone past it. A later model alone cannot say: it may allow fewer liars."""
    past = (
        certificate.names.index(name)
        for name, answer in survey.answers.items()
        if answer.report and answer.report.epoch > certificate.number and name in certificate.names
    )
    liars = [one.liars for one in certificate.models] + [
        one.liars.bit_count() for one in certificate.placements
    ]
    return Quorums(certificate).is_honest(mask(past)) or any(
        well.bit_count() > max(liars) and Quorums(later).is_honest(well)
        for later in survey.chain.after(certificate.number)
        for well in [_well(_reports(survey, later), later)]
    )


def _well(reports: dict[int, Report], certificate: Certificate) -> int:
    return mask(at for at, report in reports.items() if report.members.get(certificate.names[at]) == "up")


def _with_liars(margin: Margin, well: int, disputes: Disputes, charges: list[int]) -> tuple[Margin, int]:
    """If one member calls another a liar, one of the two is. Returns the best case, and who is up in it."""
    charges = [pair for pair in charges if not pair & margin.liars]
    if not charges or margin.faults_left(well) < 0:
        return margin, _most_favourable(margin, well & ~margin.liars, disputes)
    ends = [end for pair in charges for end in ranks(pair)]
    busiest = 1 << max(ends, key=ends.count)
    others = mask({end for pair in charges if pair & busiest for end in ranks(pair & ~busiest or pair)})
    cases = (
        _with_liars(Margin(margin.certificate, margin.liars | liars, margin.cut), well, disputes, charges)
        for liars in (busiest, others)
    )
    return max(cases, key=lambda case: (case[0].faults_left(case[1]), case[1].bit_count()))


def _most_favourable(margin: Margin, up: int, disputes: Disputes) -> int:
    """Those that stay up if each dispute is blamed on one side, so that the largest margin is left.

    Any other choice could improve with a further dispute, which a liar could then make up.
    """
    links = {(min(pair), max(pair)) for pair in disputes if mask(pair) & up == mask(pair)}
    if not links:
        return up
    if (left := margin.faults_left(up)) < 0 or margin.certificate.layout is None:
        return up & ~cover(links, max(left, 0))
    ends = [end for link in sorted(links) for end in link]
    busiest = max(ends, key=ends.count)
    others = mask({end for link in links if busiest in link for end in link} - {busiest})
    choices = (_most_favourable(margin, up & ~blamed, links) for blamed in (1 << busiest, others))
    return max(choices, key=lambda choice: (margin.faults_left(choice), choice.bit_count()))


def _members(
    survey: Survey, running: Certificate, up: int, uncovered: int, disputes: Disputes
) -> Iterator[MemberStatus]:
    """Those of the running epoch, and then those that have yet to join."""
    coming = [one for one in survey.chain.latest.members if one.name not in running.names]
    sites = running.layout.sites if running.layout else {}
    reports, quorums = _reports(survey, running), Quorums(running)
    for at, member in enumerate([*running.members, *coming]):
        answer = survey.answers.get(member.name, Answer("was not asked"))
        report, is_up = answer.report, bool(up >> at & 1)
        against = {one + other - at for one, other in disputes if at in (one, other)}
        if report is None:
            problem = answer.problem + (f", and has epoch {answer.newest}" if answer.key else "")
            showing = mask(one for one, its in reports.items() if its.members.get(member.name) == "up")
            problem += ", though its peers show it as up" * quorums.is_honest(showing)
        elif at >= running.n:
            problem = "waits to join"
        elif report.epoch != running.number:
            problem = (
                f"{'still runs' if report.epoch < running.number else 'is already at'} epoch {report.epoch}"
            )
        elif answer.key != member.key:
            problem = "answers with the key of another epoch"
        elif uncovered >> at & 1:
            problem = "runs, but the proof does not cover it while others of its site or unit are down"
        elif against:
            peers = ", ".join(running.names[one] for one in sorted(against))
            problem = f"is cut off from, or has not caught up with, {peers}"
        else:
            problem = f"is {report.members.get(member.name, 'not up')}"
        yield MemberStatus(
            member.name,
            survey.group.address_of(member),
            next((site for site, nodes in sites.items() if nodes >> at & 1), None),
            is_up,
            report.epoch if report else None,
            report.files_epoch if report else None,
            None if is_up else problem,
            [text for text in report.warnings if not text.startswith(OF_THE_MARGIN)] if report else [],
        )


def _progress(survey: Survey) -> str:
    number = survey.chain.latest.number
    if any(answer.newest == number for answer in survey.answers.values()):
        return "has been copied out, but has not begun"
    return "has not been copied out"


def _together(findings: Iterable[tuple[str, str]]) -> Iterator[str]:
    """Each text once, after the members that it concerns."""
    names: dict[str, list[str]] = {}
    for name, text in findings:
        names.setdefault(text, []).append(name)
    for text, those in names.items():
        yield f"{'each of ' * (len(those) > 1)}{', '.join(those)} {text}"
