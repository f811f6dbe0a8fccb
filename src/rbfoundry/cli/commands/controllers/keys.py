"""`rbfoundry keys`: sign a group's first certificate or its next, and make the keys that members lack."""

import os
import re
from collections.abc import Iterable
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import click

from rbfoundry.cli.options import FILE, FOLDER, by_name, file_option, named_pairs, network_option
from rbfoundry.cli.terminal import paragraph, printable, table
from rbfoundry.controller.bundle import Bundle, load_bundle
from rbfoundry.controller.certificates import discarding
from rbfoundry.controller.certificates.certificate import DEFAULT_SHARE, Entry
from rbfoundry.controller.certificates.changes import (
    UnsafeChange,
    check_open_epochs,
    check_servable,
    exposure,
)
from rbfoundry.controller.certificates.closing import Drained
from rbfoundry.controller.certificates.discarding import DISCARDED_FILE, Discarded
from rbfoundry.controller.certificates.files import write_json
from rbfoundry.controller.certificates.keyring import OPERATOR_KEY, AlreadySigned, Keyring, Record
from rbfoundry.controller.certificates.signing_keys import (
    has_passphrase,
    is_encrypted,
    read_public_key,
    signing_key,
    to_pem,
)
from rbfoundry.controller.group import NEEDS_ARCHIVE, Group, Keys, Member, make_group, save_group
from rbfoundry.controller.keys import key_from_hex
from rbfoundry.controller.upgrade.archive_file import ArchiveFile
from rbfoundry.controller.upgrade.groups import (
    EarlierGroup,
    is_current,
    key_sets,
    load_any_group,
)
from rbfoundry.controller.upgrade.sealing import digest_to_sign
from rbfoundry.core.errors import InputError
from rbfoundry.core.network import Network
from rbfoundry.core.network_file import read_network
from rbfoundry.core.problem import Problem
from rbfoundry.explain.words import counted
from rbfoundry.language.refusal import impossible_plans


@click.command()
@click.argument("folder", type=FOLDER)
@click.argument("members", metavar="[NAME=HOST:PORT]...", nargs=-1)
@click.option(
    "--fault", "faults", metavar="MODEL", multiple=True, help="What the group must survive. May be repeated."
)
@network_option
@click.option("--foundry", metavar="FILE.pub", type=FILE, help="The public key that signs its bundles.")
@click.option("--name", help="The group's name.  [default: group]")
@click.option("--after", metavar="GROUP.json", type=FILE, help="Make the epoch that follows this one.")
@click.option("--remove", metavar="NAME", multiple=True, help="With --after: leave this member out.")
@click.option(
    "--gone",
    metavar="NAME",
    multiple=True,
    help="Remove this dead member, and wait for it no more.",
)
@file_option("--bundle", help="Members run this protocol, and fetch it from each other.")
@click.option(
    "--key", "enrolled", metavar="NAME=KEY", multiple=True, help="A member's own key, as `enrol` prints it."
)
@click.option(
    "--new-key", "new_keys", metavar="NAME", multiple=True, help="Replace this member's lost or stolen key."
)
@click.option(
    "--prefix",
    "prefixes",
    metavar="NAME=PREFIX",
    multiple=True,
    help="This member may broadcast only what starts with one of its prefixes. NAME= lifts the limit.",
)
@click.option("--listener", "listeners", metavar="NAME", multiple=True, help="It may broadcast nothing.")
@click.option(
    "--share",
    metavar="MIB",
    type=click.IntRange(4, 4096),
    help=f"How much of each lane a member can always catch up on.  [default: {DEFAULT_SHARE >> 20}]",
)
@click.option("--close", is_flag=True, help="Close all earlier epochs by force, and lose what is unfinished.")
@file_option("--closing", help="A running member's group.json, which shows that earlier epochs have closed.")
@click.option("--archive", metavar="FILE|DIGEST", help="Upgrade the group, with what `archive` has made.")
@file_option("--operator", help=f"The operator's key, if it is not to be FOLDER/{OPERATOR_KEY}.")
@file_option("--new-operator", help="With --after: only this key may sign later epochs.")
@click.option("--discard", is_flag=True, help="The epochs that were signed after --after reached no member.")
def command(
    folder: Path,
    members: tuple[str, ...],
    faults: tuple[str, ...],
    network: Path | None,
    foundry: Path | None,
    name: str | None,
    after: Path | None,
    remove: tuple[str, ...],
    gone: tuple[str, ...],
    bundle: Path | None,
    enrolled: tuple[str, ...],
    new_keys: tuple[str, ...],
    prefixes: tuple[str, ...],
    listeners: tuple[str, ...],
    share: int | None,
    close: bool,
    closing: Path | None,
    archive: str | None,
    operator: Path | None,
    new_operator: Path | None,
    discard: bool,
) -> None:
    """Sign a group's first epoch or its next, and make its members' keys.

    Writes FOLDER/group.json, which every member gets, FOLDER/NAME.keys, which only NAME may see, and
    FOLDER/operator.key, which no member may see. With --after, what is not given is taken over, and members
    listed are added or moved. Members keep their keys, unless --new-key or --key names them. A key that
    --operator or --new-operator names is made on first use. A group that runs plans needs --network, and its
    members are that file's nodes.
    """
    last = load_any_group(after) if after else None
    if not isinstance(last, Group) and (close or closing or gone or new_operator or (discard and not last)):
        raise InputError(
            "--close, --closing, --gone, --new-operator and --discard need --after with a group file of "
            "rbfoundry 0.6.0 or later"
        )
    if isinstance(last, EarlierGroup) and not archive:
        raise InputError(f"{after} {NEEDS_ARCHIVE}")
    if archive and (last is None or (is_current(last) and not last.certificate.archive)):
        raise InputError("--archive upgrades a group: expected --after with a file of an earlier release")
    if last and name not in (None, last.name):
        raise InputError(f"--name is {name!r}: a group keeps its name, which is {last.name}")
    name = last.name if last else name or "group"
    allowed = _prefixes(prefixes, listeners)
    own_keys = {
        member: key_from_hex(key, f"{member}'s") for member, key in by_name(enrolled, "NAME=KEY").items()
    }
    dead = {*gone} & {*(last.names if last else ())} - {*new_keys, *own_keys}
    roster = _roster(last, members, dead.union(remove))
    trusted = read_public_key(foundry).hex() if foundry else last.foundry if last else None
    protocol = load_bundle(bundle, SimpleNamespace(name=name, foundry=trusted)) if bundle else None
    faults = faults or _usual_faults(last, protocol)
    on_network = _network(network, faults, last, protocol)
    previous, next_key = None, operator
    records: list[Record] = []
    discarded = Discarded()
    if after and isinstance(last, Group):
        if share is not None and share << 20 != last.certificate.share:
            raise InputError(f"--share is {share}: the first epoch has fixed the group's share")
        key_file, next_key = operator or after.with_name(OPERATOR_KEY), new_operator
        keyring = Keyring.beside(after, last.names, key_file).in_memory()
        previous = Group.of(last.chain, keyring)
        previous = previous.with_drained([*(last.drained or ()), *_closing_in(closing, last)])
        records = Record(key_file).with_copies() if discard else [Record(key_file)]
        if discard:
            discarded = discarding.discard(last.chain, records, keyring.operator())
        if new_operator and all(
            one.folder.resolve() != Record(new_operator).folder.resolve() for one in records
        ):
            records.append(Record(new_operator))  # Only that key can take this epoch back.
    group, keys = make_group(
        name,
        roster,
        faults,
        epoch=last.epoch + 1 if last else 1,
        foundry=trusted,
        after=previous,
        bundle=protocol,
        network=on_network,
        share=share and share << 20,
        prefixes=allowed,
        enrolled=own_keys,
        new_keys=new_keys,
        close=close,
        operator=signing_key(next_key) if next_key else None,
        follows=key_sets(last),
        gone=gone,
        archive=_digest(archive, last) if archive and last else None,
        discarded=discarded.passed_over,
    )
    check_servable(group.certificate)
    if after and previous:
        _require_closing(after, previous, group)
    if elsewhere := new_operator or operator:
        locks = has_passphrase(elsewhere)
    else:
        locks = group.keyring is not None and is_encrypted(to_pem(group.keyring.operator()))
    try:
        with ExitStack() as recording:
            for record in records:
                recording.enter_context(record.adding(group.chain, replaces=bool(discarded.replaced)))
            save_group(folder, group, keys, with_operator=not elsewhere, locks=locks)
            if discarded.replaced:
                write_json(folder / DISCARDED_FILE, Group.of(discarded.replaced))
            if records and not elsewhere:
                records[0].note_copy(folder / OPERATOR_KEY)
            if discarded.replaced and not elsewhere:  # This copy of the key would sign after that file.
                recording.enter_context(Record(folder / OPERATOR_KEY).adding(group.chain))
    except AlreadySigned as error:
        raise InputError(f"{error}. If no member was ever given it, pass --discard") from None
    _report(folder, group, keys, last, elsewhere or folder / OPERATOR_KEY)
    if discarded.replaced:
        paragraph(
            "Give no member the discarded files. A member that has them after all refuses these, and never "
            f"shows epoch {group.epoch}. If others show it, start that member on an empty folder. Only if "
            f"none does, sign again with `--after {folder / DISCARDED_FILE} --discard`."
        )
    if locks and keys:
        paragraph("The key files are locked by its passphrase. Copy each out with `rbfoundry fleet export`.")


def _require_closing(after: Path, previous: Group, group: Group) -> None:
    chains = previous.chain, group.closed_before, group.chain
    if danger := exposure(*chains):
        danger = f"a new member would trust {danger}"
    else:
        try:
            return check_open_epochs(*chains)
        except UnsafeChange:
            danger = "this change and the earlier ones together would take away too many keys"
    raise InputError(
        f"{after} does not show that the epochs before {previous.epoch} have closed, so {danger}. Pass a "
        "running member's group.json with --closing. If health shows that the closing still waits for a dead "
        "member, name that with --gone"
    )


def _closing_in(path: Path | None, last: Group) -> tuple[Drained, ...]:
    copy = Group.load(path) if path else last
    if copy.certificate.group != last.certificate.group:
        raise InputError(f"{path} is another group's file: expected one from a member of {last.name}")
    return copy.drained or ()


def _digest(archive: str, last: Group | EarlierGroup) -> bytes:
    is_digest = re.fullmatch("[0-9a-fA-F]{64}", archive)
    return digest_to_sign(bytes.fromhex(archive) if is_digest else ArchiveFile(Path(archive)), last)


def _usual_faults(last: Group | EarlierGroup | None, bundle: Bundle | None) -> tuple[str, ...]:
    if last:
        return last.faults
    if bundle and bundle.proofs and (proven := bundle.proofs[0].adversary):
        return tuple(model.fault for model in proven.models)
    raise InputError("--fault is missing: expected the group's fault model, such as byzantine:1")


def _network(
    path: Path | None, faults: tuple[str, ...], last: Group | EarlierGroup | None, bundle: Bundle | None
) -> Network | None:
    """A group keeps its network until it is given another, or a bundle without plans."""
    if path is None:
        if isinstance(last, Group) and last.certificate.layout and (bundle is None or bundle.origins):
            return last.certificate.network
        return None
    problem = Problem.on_network(read_network(path), faults)
    if refusal := impossible_plans(problem.origins()):
        raise InputError(f"no plans can serve this group: {refusal.reason}")
    return problem.network


def _roster(last: Group | EarlierGroup | None, listed: Iterable[str], remove: Iterable[str]) -> list[Member]:
    signed = last.certificate if isinstance(last, Group) else last  # a copy's addresses may have been edited
    addresses = {member.name: member.address for member in signed.members} if signed else {}
    added = by_name(listed, "NAME=HOST:PORT")
    for gone in remove:
        if addresses.pop(gone, None) is None:
            raise InputError(f"--remove {gone[:80]!r}: expected a member of the group given with --after")
        if gone in added:
            raise InputError(f"{gone} is both removed and listed: to replace it, pass --new-key {gone}")
    return [Member(name, address) for name, address in (addresses | added).items()]


def _prefixes(texts: Iterable[str], listeners: Iterable[str]) -> dict[str, list[bytes] | None]:
    given: dict[str, list[bytes]] = {}
    for name, prefix in named_pairs(texts, "NAME=PREFIX"):
        given.setdefault(name, []).append(os.fsencode(prefix))
    for name, prefixes in given.items():
        if name in listeners or (b"" in prefixes and len(prefixes) > 1):
            raise InputError(f"the options for {name[:80]!r} contradict: expected prefixes, none or no limit")
    silent: dict[str, list[bytes] | None] = {name: [] for name in listeners}
    return silent | {name: None if b"" in prefixes else prefixes for name, prefixes in given.items()}


def _report(
    folder: Path, group: Group, keys: list[Keys], last: Group | EarlierGroup | None, operator: Path
) -> None:
    click.echo(
        printable(
            f"Wrote epoch {group.epoch} of {group.name} to {folder}: group.json and {len(keys)} key files."
        )
    )
    kept = last.certificate.index if isinstance(last, Group) else {}
    files = {own.member: f"{own.member}.keys" for own in keys}
    table(
        ("Member", "Address", "Key", "Key file", "May broadcast"),
        (
            (
                one.name,
                one.address,
                f"{one.key.hex()[:12]} ({'kept' if one.key in kept else 'new'})",
                files.get(one.name, "on its device"),
                _rights(one),
            )
            for one in group.certificate.members
        ),
    )
    if count := sum(key in kept for key in group.certificate.keys):
        paragraph(f"Kept {counted(count, 'key')}. Replace any that is lost or stolen with --new-key NAME.")
    paragraph(f"Only {operator} can sign the next epoch. Back it up, and give it to no member.")
    if isinstance(last, Group) and group.certificate.bundle is None:
        paragraph(
            "Without --bundle this epoch names no protocol, so members cannot pass one on: "
            "give every member group.json and the bundle, and send each SIGHUP."
        )
    if isinstance(last, Group) and last.certificate.layout and not group.certificate.layout:
        paragraph("This epoch has no network, so every pair of members must be able to connect directly.")
    if gone := sorted({group.chain.name_of(key) or "" for key in group.certificate.gone}):
        paragraph(f"Members will ignore the earlier keys of {', '.join(gone)}, for good.")
    named = last.certificate.archive if isinstance(last, Group) else None
    if group.certificate.archive != named:
        paragraph(
            "Start each member with this release, these files and --archive FILE, on its old data folder and "
            "without --first-start. Keep the archive for members that join or lose their folders."
        )
    elif group.certificate.force:
        paragraph("This epoch closes all earlier ones by force, so their unconfirmed broadcasts may be lost.")


def _rights(member: Entry) -> str:
    if member.prefixes is None:
        return "anything"
    return ", ".join(repr(prefix.decode(errors="replace")) for prefix in member.prefixes) or "nothing"
