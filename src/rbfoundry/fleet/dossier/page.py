"""One signed page that leads from each group's rows in the inventory to the files that it was given.

The page carries its facts as JSON too. `examine` holds them against each other, both when the page is made
and when it is checked, so the page shows the gaps that an assessor's check will find.
"""

import re
import tempfile
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import suppress
from functools import cache, partial
from hashlib import sha256
from importlib.metadata import version
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Struct
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.certificates.files import FORMAT, check_format, read_bytes
from rbfoundry.controller.certificates.locked_keys import load_stored
from rbfoundry.controller.group import GROUP_FILE
from rbfoundry.controller.group import Group as Certified
from rbfoundry.controller.keys import public_key
from rbfoundry.controller.streams.health import digest_in_health
from rbfoundry.core.adversary import Faults
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.explain import claims
from rbfoundry.explain.pages import environment, stylesheet
from rbfoundry.fleet.dossier.briefs import appendix, brief_of
from rbfoundry.fleet.dossier.seal import differing, sealed, unsealed
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.reader import Group, Inventory
from rbfoundry.fleet.rollout import epochs
from rbfoundry.fleet.rollout.deployed import as_found, as_plans, latest_runs
from rbfoundry.fleet.rollout.differences import DOUBTED, in_the_inventory, relies_on_signatures
from rbfoundry.fleet.rollout.epochs import BUNDLE, Roster, Signer
from rbfoundry.fleet.rollout.installed import as_nodes, charges_of
from rbfoundry.fleet.rollout.proposal import Refused
from rbfoundry.fleet.rollout.records import (
    Applied,
    Provenance,
    Stamp,
    edited_runs,
    is_logged_in,
    read_log,
    record_of,
    rewritten_since,
)
from rbfoundry.fleet.rollout.trust import Provers, trust_in
from rbfoundry.fleet.status.overview import FleetStatus
from rbfoundry.language.canonical import KeyTooHard, key_of
from rbfoundry.language.parse import parse

Show = Callable[[str], api.KeyReport | None]
"""Gives what the ledger holds under a key."""
Fetch = Callable[[str], api.Request | None]
"""Gives the request with an id."""

_FACTS = re.compile(rb'<script type="application/json">([^<]*)</script>')


class Entry(Struct, frozen=True, omit_defaults=True):
    """One group, with its latest epoch. Digests stand for what groups may share."""

    group: Group
    rows: tuple[str, ...]
    group_file: str = ""
    bundle_file: str = ""
    request: Provenance | None = None  # without its proofs
    proofs: str = ""
    doubts: tuple[str, ...] = ()  # what only the ledger or the rollout's folder could tell


class Dossier(Struct, frozen=True, kw_only=True):
    format: int = FORMAT
    by: Stamp
    release: str
    inventory: str
    inventory_sha256: str
    notes: list[str]  # on how the inventory was read
    entries: list[Entry] = []
    files: dict[str, bytes] = {}  # by SHA-256
    proofs: dict[str, tuple[api.Proof, ...]] = {}
    log: dict[int, Applied]
    status: FleetStatus | None = None  # what the controllers said, if they were asked


class Finding(NamedTuple):
    """A group's evidence is complete if it has no `gaps`."""

    entry: Entry
    gaps: list[str]
    roster: Roster | None = None
    bundle: Bundle | None = None


def gather(
    inventory: Inventory, source: str, digest: str, folder: Path, signer: Signer, show: Show, fetch: Fetch
) -> Dossier:
    excerpt = inventory.excerpt()
    dossier = Dossier(
        by=Stamp.now(),
        release=version("rbfoundry"),
        inventory=source,
        inventory_sha256=digest,
        notes=excerpt.notes,
        log=read_log(folder),
    )
    listed = {file_name(group.name) for group in inventory.groups}
    unlisted = [
        Group(name, "", None, (), None, "it has folders, but is no longer in the inventory")
        for name in epochs.groups_in(folder)
        if name not in listed
    ]
    for group in (*excerpt.groups, *unlisted):
        entry = Entry(group, tuple(excerpt.rows.get(group.name, ())))
        try:
            dossier.entries.append(_with_epoch(entry, folder, signer, dossier, show, fetch))
        except InputError as error:
            dossier.entries.append(replace(entry, doubts=(str(error),)))
    return dossier


def _with_epoch(
    entry: Entry, folder: Path, signer: Signer, dossier: Dossier, show: Show, fetch: Fetch
) -> Entry:
    """Adds its files and its proofs to the dossier."""
    if not (written := epochs.epochs_of(folder, file_name(entry.group.name))):
        raise InputError("it has not been rolled out")
    epoch, network, digests = written[-1], entry.group.network, []
    roster = epochs.roster_of(epoch)
    bundle, request = epochs.bundle_of(epoch, roster), record_of(folder, roster).provenance
    is_outdated = not entry.group.problem and record_of(folder, roster).options != entry.group.options
    doubts = [f"its node options have changed since its epoch {roster.epoch}"] * is_outdated
    for name in GROUP_FILE, BUNDLE:
        digests.append(sha256(data := read_bytes(epochs.a_home_in(epoch) / name, "a file")).hexdigest())
        dossier.files[digests[-1]] = data
        for file in (epoch / member / name for member in roster.names):
            if not file.exists():
                doubts.append(f"{file} is missing")
            elif read_bytes(file, "a file") != data:
                doubts.append(f"{file} is unlike the others")
    doubts += _unfit_files(epoch, roster)
    if (signed := epochs.continued(roster, signer).epoch) > roster.epoch:
        doubts.append(f"the key has signed its epoch {signed}, which the rollout's folder lacks")
    doubts += _unsigned_runs(roster, signer, dossier.log)
    trusts = {trust_in(show(proof.key)) for proof in bundle.proofs}
    if trusts != {"verified"}:
        unknown = "the ledger has no proof of its protocol, so it cannot say whether that still stands"
        doubts.append(DOUBTED if "doubted" in trusts else unknown)
    proofs, request = (request.proofs, replace(request, proofs=())) if request else ((), None)
    if not request and isinstance(roster, Certified):
        show = partial(_as_first_listed, show, roster, network)
    if any(one.live and one.live.is_outdated for one in proofs):
        runs = latest_runs(bundle, network, show)
        # Plans that won only under an earlier tariff are run again on the network of that request.
        asked = fetch(request.request) if request and bundle.origins and not all(runs.values()) else None
        if request and asked and asked.submitted == request.submitted:
            earlier = latest_runs(bundle, asked.question.problem(), show)
            runs = {key: run or earlier.get(key) for key, run in runs.items()}
        proofs = tuple(replace(one, live=runs.get(one.key)) for one in proofs)
    fallen = [one for one in proofs if trusts == {"verified"} and not _stands(one, show(one.key))]
    if fallen or not request:  # An earlier release kept no record.
        if bundle.origins:
            standing = tuple(plan.proof for plan in as_plans(bundle, network, show)) if network else ()
        else:
            standing = as_found(bundle, show).proofs
        proofs = tuple(_proved_again(proofs, fallen, standing)) if request else standing
    dossier.proofs[name := sha256(msgspec.json.encode((digests[-1], proofs))).hexdigest()[:16]] = proofs
    return Entry(entry.group, entry.rows, digests[0], digests[1], request, name, tuple(doubts))


def _as_first_listed(
    show: Show, roster: Certified, network: Problem | None, key: str
) -> api.KeyReport | None:
    """A run under other names fits only the order in which the nodes were asked about.

    If that request is lost, and the rows have been sorted, the certificate still has their first order.
    """
    report, nodes = show(key), {file_name(node): node for node in (network.ranks if network else ())}
    if report is None or nodes.keys() != set(roster.names):
        return report
    order = tuple(map(nodes.__getitem__, roster.names))
    runs = (run.for_nodes(order) for run in report.live if len(run.report.get("nodes", ())) == len(order))
    return replace(report, live=(*runs, *report.live))


def _unfit_files(epoch: Path, roster: Roster) -> Iterator[str]:
    """A key file may have been deleted once its controller had it."""
    for member in roster.certificate.members if isinstance(roster, Certified) else ():
        if not (script := epoch / member.name / "start").exists():
            yield f"{script} is missing"
        if (file := epoch / member.name / epochs.KEYS).exists() and load_stored(file).public != member.key:
            yield f"{file} does not have the key of {member.name}"


def _unsigned_runs(roster: Roster, signer: Signer, log: dict[int, Applied]) -> Iterator[str]:
    """A run that was cut short may name an epoch that a later one wrote, so the last to name it counts.

    Every release that signs certificates with a generation signs its runs too.
    """
    if isinstance(roster, Certified) and not all(run.signature for run in log.values()):
        for one in (one for one in roster.chain if one.generation or signer.log_mark(one).exists()):
            number = next((at for at in reversed(log) if is_logged_in({at: log[at]})(one)), None)
            if number is not None and not log[number].signature:
                yield f"run {number} of the log has lost its signature"


def _stands(proof: api.Proof, report: api.KeyReport | None) -> bool:
    """Whether the ledger has a pass and a re-check from those very builds, and neither is withdrawn."""
    return (
        report is not None
        and any(one.build == proof.checker_build and not one.withdrawn for one in report.verdicts)
        and any(one.build == proof.rechecker_build and not one.withdrawn for one in report.rechecks)
    )


def _proved_again(
    recorded: Iterable[api.Proof], fallen: Container[api.Proof], standing: Iterable[api.Proof]
) -> Iterator[api.Proof]:
    by_key = {one.key: one for one in standing}
    for one in recorded:
        if one not in fallen:
            yield one
        elif new := by_key.get(one.key):
            yield replace(new, live=new.live or one.live)


def examine(dossier: Dossier, trusted: bytes) -> Iterator[Finding]:
    """Reads each group's files as a controller would."""
    is_logged, edited = is_logged_in(dossier.log), edited_runs(dossier.log, {trusted})
    is_rewritten = rewritten_since(dossier.log)
    with tempfile.TemporaryDirectory() as epoch:
        (home := Path(epoch, "controller")).mkdir()
        for entry in dossier.entries:
            found = Finding(entry, list(filter(None, (entry.group.problem, *entry.doubts))))
            try:
                if entry.group_file or not found.gaps:
                    (home / GROUP_FILE).write_bytes(dossier.files.get(entry.group_file, b""))
                    (home / BUNDLE).write_bytes(dossier.files.get(entry.bundle_file, b""))
                    roster = epochs.roster_of(home.parent)
                    roster = Certified.of(roster.chain) if isinstance(roster, Certified) else roster
                    bundle = epochs.bundle_of(home.parent, roster)
                    found = found._replace(roster=roster, bundle=bundle)
                    found.gaps.extend(_gaps_in_files(entry.group, roster, bundle, trusted))
                    found.gaps.extend(
                        dict.fromkeys(_gaps_in_proofs(bundle, dossier.proofs.get(entry.proofs, ())))
                    )
                    found.gaps.extend(
                        f"run {number} of the log is not as this key signed it"
                        for number in edited
                        if any(file_name(step.group) == roster.name for step in dossier.log[number].steps)
                    )
                    for one in roster.chain if isinstance(roster, Certified) else ():
                        if one.foundry == trusted and not is_logged(one):
                            found.gaps.append(f"the log lacks its epoch {one.number}")
                        elif one.foundry == trusted and is_rewritten(one):
                            found.gaps.append(f"the log has been rewritten since its epoch {one.number}")
            except InputError as error:
                found.gaps.append(str(error).replace(f"{home}/", ""))
            yield found


def _gaps_in_files(group: Group, roster: Roster, bundle: Bundle, trusted: bytes) -> Iterator[str]:
    if roster.foundry != trusted.hex():
        yield "another key has signed its files"
    if roster.name != file_name(group.name):
        yield f"its files are those of the group {roster.name}"
    if isinstance(roster, Certified):
        bundle.check(roster.certificate)
    else:
        bundle.protocol_for(roster.models)
        yield "its files are for rbfoundry 0.5.0 or earlier, so no certificate names its members"
    if not group.problem and (unlike := list(in_the_inventory(group, roster, bundle))):
        yield f"the inventory has changed since its epoch {roster.epoch}: {', '.join(unlike)}"


def _gaps_in_proofs(bundle: Bundle, proofs: tuple[api.Proof, ...]) -> Iterator[str]:
    sources = [plan.source for plan in bundle.origins] or [bundle.source] * len(bundle.proofs)
    for source, signed in zip(sources, bundle.proofs, strict=True):
        key = _key(source, signed.adversary or Model.parse(bundle.n, signed.fault)) or signed.key
        own = [one for one in proofs if one.key == key == signed.key]
        if not any(one.checker_build and one.rechecker_build for one in own):
            yield f"the text with the key {key[:12]} has no record of both proofs"
        elif not (runs := [one.live for one in own if one.live and one.live.outcome == "confirmed"]):
            yield f"the text with the key {key[:12]} has no record of a confirmed live run"
        elif all(run.is_outdated for run in runs):
            yield (
                "its live run is from release 0.6.0 or earlier, or from 0.7.0 under several fault models, "
                "and may have lacked drills or faults: ask for a new dossier"
            )


@cache
def _key(source: str, faults: Faults) -> str | None:
    with suppress(KeyTooHard):  # It is older than that limit.
        return key_of(parse(source, faults), faults)
    return None


def prove_again(found: Finding, provers: Provers) -> None:
    """Raises InputError unless both checkers pass the group's texts, and `Refused` if at other costs."""
    roster, bundle, network = found.roster, found.bundle, found.entry.group.network
    if not (roster and bundle) or (bundle.origins and (found.gaps or not network)):
        return  # Plans are proved on the inventory's network, which a gap may mean that they are not for.
    if network and bundle.origins:
        proven = provers.plans(as_nodes(bundle, network), network)
    else:
        proven = provers.protocol(bundle.source, tuple(roster.models))
    ours, theirs = ({(one.key, one.messages, one.steps) for one in each.proofs} for each in (proven, bundle))
    if ours != theirs:
        raise Refused(f"{found.entry.group.name}: the proofs give other keys or costs than its bundle states")


def write_page(dossier: Dossier, findings: list[Finding], key: Ed25519PrivateKey) -> bytes:
    return sealed(_page(dossier, findings, public_key(key)), key)


def compare_page(data: bytes, dossier: Dossier, findings: list[Finding], trusted: bytes) -> list[str]:
    """The parts of the page that are not shown to agree with its facts, since another release wrote it.

    Raises `Refused` if this release wrote it, and it does not show just its facts.
    """
    names = differing(unsealed(data, trusted), _page(dossier, findings, trusted))
    if names and dossier.release == version("rbfoundry"):
        raise Refused(*(f'its part "{name}" does not show what its facts say' for name in names))
    return names


def _faulty_in(storm: dict[str, Any], names: list[str] | None) -> str:
    """Which nodes and links a live run's storm made faulty. Only the nodes of a network have names."""

    def name(node: int) -> str:
        return names[node] if names else f"node {node}"

    parts = {
        "lying": [name(node) for node in storm["liars"]],
        "crashing": [name(node) for node in storm["crashers"]],
        "cut": [f"{name(node)} to {name(other)}" for node, other in storm["cut"]],
    }
    listed = " and ".join(f"{', '.join(which)} {how}" for how, which in parts.items() if which)
    return f"with {listed or 'no faulty controller'}"


def _page(dossier: Dossier, findings: list[Finding], key: bytes) -> bytes:
    history = defaultdict(list)
    for number, run in dossier.log.items():
        for step in run.steps:
            history[file_name(step.group)].append((number, run, step))
    page = (
        environment("rbfoundry.fleet")
        .get_template("dossier.html")
        .render(
            dossier=dossier,
            findings=findings,
            history=history,
            key=key.hex(),
            facts=msgspec.json.encode(dossier).decode().replace("<", "\\u003c"),
            stylesheet=stylesheet(),
            claims=claims,
            file_name=file_name,
            Found=api.Found,
            DOUBTED=DOUBTED,
            charges_of=charges_of,
            digest_in_health=digest_in_health,
            brief_of=brief_of,
            appendix=appendix(
                [(one.entry.group, one.bundle) for one in findings if one.bundle and one.bundle.origins]
            ),
            relies_on_signatures=relies_on_signatures,
            faulty_in=_faulty_in,
        )
    )
    return page.encode(errors="replace") + b"\n"


def read_page(data: bytes, trusted: bytes) -> Dossier:
    """Raises `Refused` unless `trusted` has signed it as it is."""
    facts = _FACTS.search(unsealed(data, trusted))
    try:
        dossier = msgspec.json.decode(facts[1] if facts else b"", type=Dossier)
    except msgspec.DecodeError as error:
        raise InputError(f"expected a dossier that this release can read: {error}") from None
    check_format(dossier.format)
    return dossier
