"""What a group was last signed for. The folder may be an old backup, so the certificates decide."""

from itertools import groupby, pairwise
from pathlib import Path

from msgspec.structs import replace

from rbfoundry.controller.certificates.certificate import Chain
from rbfoundry.controller.group import Group as Certified
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.reader import Group
from rbfoundry.fleet.rollout.epochs import Roster, Signer
from rbfoundry.fleet.rollout.records import EpochRecord, find_record, is_logged_in, read_log


def standing_orders(folder: Path, roster: Roster) -> EpochRecord:
    """The latest epoch's record. If it is lost, each order that the certificates allow for stays in force.

    A protocol that came back was put back, and a key that left may have been the first of a renewal.
    """
    if not isinstance(roster, Certified):
        return EpochRecord()
    if record := find_record(folder, roster.certificate):
        return record
    turns = [digest for digest, _ in groupby(one.bundle for one in roster.chain)]
    record = EpochRecord(is_pinned=turns[-1] in turns[:-1])
    for before, after in reversed(list(pairwise(roster.chain))):
        if kept := find_record(folder, after):
            return replace(record, keys_due=kept.keys_due)
        if set(before.keys) - set(after.keys):
            return replace(record, keys_due=before.keys)
    return record


def how_to_copy_back(folder: Path, chain: Chain) -> str:
    home = folder / chain.latest.name / f"epoch-{chain.latest.number}" / "CONTROLLER"
    return f"restore the rollout's latest copy, or copy one controller's folder back to {home}"


def require_unsigned(folder: Path, signer: Signer, group: Group) -> None:
    """Before a first certificate. A group that the log knows to its end was deleted on purpose."""
    addresses = {member.address for member in group.roster}
    lost = {
        str(path): chain
        for path, chain in signer.record.chains_named(file_name(group.name)).items()
        if any(member.address in addresses for member in chain.latest.members)
        and not is_logged_in(read_log(folder))(chain.latest)
    }
    if lost:
        chain = max(lost.values(), key=lambda one: one.latest.number)
        raise InputError(
            f"this key has signed its epoch {chain.latest.number}, which the folder lacks, and new files "
            f"would stop its controllers. First {how_to_copy_back(folder, chain)}. If no controller ever got "
            f"that group's files, delete {' and '.join(sorted(lost))}"
        )


def has_retired(chain: Chain, monitor: bytes) -> bool:
    return chain.latest.monitor != monitor and any(one.monitor == monitor for one in chain)
