"""Writes the folder that each controller starts from, and a new epoch for each group that has changed.

The folders are the only state: GROUP/epoch-N/CONTROLLER. An epoch appears whole or not at all, and is never
written again, so a run that is cut short loses no key.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from jinja2 import Environment, PackageLoader, StrictUndefined

from rbfoundry.api import Found
from rbfoundry.controller.bundle import Bundle, load_bundle, save_bundle
from rbfoundry.controller.files import write_json
from rbfoundry.controller.group import Group as Roster
from rbfoundry.controller.group import bound_to, check_change, make_group
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.explain.answers import live_result
from rbfoundry.fleet.addresses import file_name
from rbfoundry.fleet.inventory import Group
from rbfoundry.fleet.solve import Result
from rbfoundry.system.durable import new_folder

BUNDLE, GROUP_FILE, KEYS = "protocol.bundle", "group.json", "member.keys"

_templates = Environment(  # Only names from `file_name` go into these.
    loader=PackageLoader("rbfoundry.fleet"), undefined=StrictUndefined, keep_trailing_newline=True
)


class Change(NamedTuple):
    """What a run did about one group. `folder` is its latest epoch, if it has one."""

    group: str
    state: Literal["new", "changed", "unchanged", "blocked", "unlisted"]
    folder: Path | None
    why: str = ""


def _require_continuity(before: Roster, group: Group, folder: Path) -> None:
    try:
        check_change(before, [member.name for member in group.roster], group.faults)
    except InputError as error:
        raise InputError(
            f"{error}. If controllers were only renamed, restore the names. "
            f"Or move {folder} away to start a new group on empty data folders"
        ) from None


class Rollout:
    """`prove` checks a protocol again before it is signed. `is_doubted` asks the ledger about a key."""

    def __init__(
        self,
        folder: Path,
        key: Ed25519PrivateKey,
        prove: Callable[[Found, list[Model]], Bundle],
        is_doubted: Callable[[str], bool],
    ) -> None:
        self._folder, self._key, self._prove, self._is_doubted = folder, key, prove, is_doubted
        self._foundry = key.public_key().public_bytes_raw().hex()

    def write(self, results: Sequence[Result], renew: Collection[str] = ()) -> list[Change]:
        """`renew` names groups that get a new epoch whether or not they have changed."""
        names = Counter(file_name(result.group.name) for result in results)
        addresses = Counter(member.address for result in results for member in result.group.roster)
        changes = []
        for result in results:
            group, name = result.group, file_name(result.group.name)
            last = self._latest(name)
            try:
                if group.problem:
                    raise InputError(group.problem)
                if names[name] > 1:
                    raise InputError(f"another group would also have the folder {name}; rename one")
                if shared := [member.address for member in group.roster if addresses[member.address] > 1]:
                    raise InputError(f"two controllers have the address {shared[0]}; give each its own port")
                changes.append(self._update(result, last, name in map(file_name, renew)))
            except InputError as error:
                changes.append(Change(group.name, "blocked", last, str(error)))
        gone = sorted({path.parent.name for path in self._folder.glob("*/epoch-*")} - names.keys())
        return changes + [Change(name, "unlisted", self._latest(name)) for name in gone]

    def _latest(self, name: str) -> Path | None:
        epochs = [path for path in (self._folder / name).glob("epoch-*") if path.name[6:].isdecimal()]
        return max(epochs, key=lambda path: int(path.name[6:]), default=None)

    def _update(self, result: Result, last: Path | None, renew: bool) -> Change:
        group, winner, before, why = result.group, result.winner, None, ""
        if last is not None:
            before, bundle = self._read(last)
            why = "; ".join([*self._differences(group, before, bundle), *["it was renewed"] * renew])
            if not why:
                cheaper = winner and winner.messages < bundle.proofs[0].messages
                hint = f"--renew would move it to {winner.messages} messages" if winner and cheaper else ""
                return Change(group.name, "unchanged", last, hint)
            _require_continuity(before, group, last.parent)
        if winner is None or live_result(winner) != "confirmed":
            lack = f"its live run is {live_result(winner)}" if winner else "it has no protocol"
            raise InputError(f"{why}, but {lack}" if why else lack)
        return Change(group.name, "changed" if last else "new", self._write_epoch(group, winner, before), why)

    def _read(self, epoch: Path) -> tuple[Roster, Bundle]:
        files = sorted(epoch.glob(f"*/{GROUP_FILE}"))
        if not files:
            raise InputError(f"{epoch} holds no controller's folder; copy one back from a controller")
        roster = Roster.load(files[0])
        if roster.foundry != self._foundry:
            raise InputError(f"{epoch} was signed with another key; name that one with --key")
        return roster, load_bundle(files[0].with_name(BUNDLE), roster)

    def _differences(self, group: Group, before: Roster, bundle: Bundle) -> Iterator[str]:
        old, new = ({one.name: one.address for one in some} for some in (before.members, group.roster))
        for what, names in (
            ("added", new.keys() - old.keys()),
            ("removed", old.keys() - new.keys()),
            ("moved", {name for name in old.keys() & new.keys() if old[name] != new[name]}),
        ):
            if names:
                yield f"{what} {', '.join(sorted(names))}"
        if set(before.faults) != set(group.faults):
            yield f"its fault model is now {group.fault}"
        if bundle.proofs[0].messages > (group.budget or 0):
            yield f"its budget is now {group.budget}"
        if group.max_steps is not None and any((p.steps or 0) > group.max_steps for p in bundle.proofs):
            yield f"its limit on steps is now {group.max_steps}"
        if any(self._is_doubted(proof.key) for proof in bundle.proofs):
            yield "its protocol was disputed or withdrawn"

    def _write_epoch(self, group: Group, winner: Found, before: Roster | None) -> Path:
        name, old = file_name(group.name), before.names if before else []
        members = sorted(group.roster, key=lambda one: old.index(one.name) if one.name in old else len(old))
        roster, keys = make_group(name, members, group.faults, foundry=self._foundry, after=before)
        bundle = self._prove(winner, roster.models)
        roster = bound_to(bundle.protocol_for(roster.models), roster)
        folder = self._folder / name / f"epoch-{roster.epoch}"
        with new_folder(folder) as draft:  # It syncs all at the end, which is quicker than file by file.
            save_bundle(draft / BUNDLE, bundle, self._key)
            write_json(draft / GROUP_FILE, roster)
            shared = {file: file.read_bytes() for file in draft.iterdir()}
            for own in keys:
                home = draft / own.member
                home.mkdir(0o700)
                for path, data in shared.items():
                    (home / path.name).write_bytes(data)
                    path.unlink(missing_ok=True)
                (home / KEYS).touch(0o600)
                (home / KEYS).write_bytes(msgspec.json.encode(own))
                (home / "start").touch(0o755)
                for template, file in (("start", "start"), ("unit", f"rbfoundry-node-{name}.service")):
                    text = _templates.get_template(f"{template}.j2").render(group=name, member=own.member)
                    (home / file).write_text(text)
        return folder
