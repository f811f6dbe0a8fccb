"""Taking a backup of a running ledger. One that is interrupted leaves its files to the next."""

import asyncio
import contextlib
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from rbfoundry.core.errors import InputError
from rbfoundry.ledger.application import FORMAT_VERSION
from rbfoundry.ledger.disk import DiskUnusable, Meta
from rbfoundry.ledger.health import Health, main_identity
from rbfoundry.ledger.state import LAST_APPLIED
from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage.full import is_full
from rbfoundry.ledger.storage.restore import verify
from rbfoundry.net.ledger_client import LedgerClient, LedgerUnavailable
from rbfoundry.net.transport import Refused, Unreachable
from rbfoundry.replica.drafts import Draft
from rbfoundry.replica.snapshots import Borrower
from rbfoundry.system.durable import locked, make_folder, publish

PATIENCE_SECONDS, RETRY_SECONDS = 30.0, 1.0
_UNFINISHED = ".unfinished-backup-"


async def back_up(client: LedgerClient, destination: Path) -> int:
    """Copy everything saved so far into a new folder, while the ledger runs. Returns its last op."""
    if destination.exists():
        raise InputError(f"{destination} exists: expected the name of a new folder for the backup")
    if not client.directory.is_told():
        _require_this_release(await client.health())
        client.credentials.require_ledger()
    try:
        with _unfinished(destination.parent) as folder:
            entries = await _fill(client, folder)
            try:
                publish(folder, destination)
            except OSError:  # A sync that has failed cannot be tried again.
                shutil.rmtree(folder, ignore_errors=True)
                raise
            return entries
    except OSError as error:
        problem = f"{destination}: cannot write the backup ({error})"
        if is_full(error) and any(destination.parent.glob(f"{_UNFINISHED}*")):
            problem += f". Free some space and run it again, or delete {destination.parent / _UNFINISHED}*"
        raise InputError(problem) from error


@contextlib.contextmanager
def _unfinished(parent: Path) -> Iterator[Path]:
    """What an earlier backup of this user left, unless it still runs, or else a new folder."""
    make_folder(parent)
    with contextlib.ExitStack() as held:
        new = Path(tempfile.mkdtemp(prefix=_UNFINISHED, dir=parent))
        for folder in parent.glob(f"{_UNFINISHED}*"):
            with contextlib.suppress(OSError):  # A share may show this user's files as another's.
                if folder.lstat().st_uid == new.stat().st_uid and any(folder.iterdir()):
                    held.enter_context(locked(folder))
                    new.rmdir()
                    break
        else:
            held.enter_context(locked(folder := new))
        try:
            yield folder
        except BaseException as error:
            if (isinstance(error, OSError) and not is_full(error)) or not any(folder.glob("*/*.sst")):
                shutil.rmtree(folder, ignore_errors=True)
            raise


async def _fill(client: LedgerClient, folder: Path) -> int:
    """Any replica's disk may be full or damaged, so each is asked in turn, and the leader last."""
    draft, problems = Draft(layout.state_folder(folder, layout.Label())), dict[int, str]()
    while True:
        await client.ready(PATIENCE_SECONDS)
        # Only a linearizable read knows how much has been saved: a new leader may have yet to apply it.
        saved = int(await client.query(LAST_APPLIED, timeout=PATIENCE_SECONDS))
        _require_this_release(health := await client.health())
        ours = main_identity(health.replicas), FORMAT_VERSION
        able = [r.number - 1 for r in health.replicas if r.recovered and (r.identity, r.format) == ours]
        if (lender := draft.lender) is None:
            if not (untried := [index for index in able if index not in problems]):
                why = "; ".join(problems.values()) or health.explanation
                raise LedgerUnavailable(f"no backup was made: {why}")
            lender = min(untried, key=lambda index: index + 1 == health.leader)
        try:
            if lender in able:
                return await _copy(Borrower(client.channels[lender]), lender, saved, draft)
        except (Unreachable, Refused) as error:
            problems[lender] = str(error)
        except DiskUnusable as error:
            problems[lender] = str(error)
            draft.discard()
            await Borrower(client.channels[lender]).doubt(error)
        if draft.lender is not None:
            await asyncio.sleep(RETRY_SECONDS)


def _require_this_release(health: Health) -> None:
    if health.leader is not None and health.replicas[health.leader - 1].format < FORMAT_VERSION:
        raise InputError(
            "the ledger runs an earlier release, which could not restore a backup made by this one. "
            "Use that release's `ledger backup`, or stop the replicas and copy their folders"
        )


async def _copy(borrower: Borrower, lender: int, saved: int, draft: Draft) -> int:
    loan, folder = await borrower.borrow(saved), draft.folder.parent
    await borrower.make_ready(loan, draft, lender)
    await borrower.download(loan, draft, may_fill_disk=True)
    meta = Meta(loan.identity, loan.position.view, blank=False, history=loan.history)
    layout.write_floor(folder, loan.position.op)
    layout.write_label(folder, layout.Label(meta=meta, home=layout.NOWHERE))
    entries = await asyncio.to_thread(verify, folder)
    draft.finish()
    return entries
