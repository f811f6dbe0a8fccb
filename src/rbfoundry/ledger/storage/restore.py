"""Making a new ledger from a backup, or from the folder of a replica that survived.

A backup has the layout of a replica's folder. The new ledger gets a new identity, so that no disk of the old
one can ever be mistaken for one of its own.
"""

import os
import shutil
from pathlib import Path

from rbfoundry.core.errors import InputError
from rbfoundry.ledger.disk import DiskUnusable
from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage.segments import sync_path
from rbfoundry.ledger.storage.volume import VERIFIED_AT_OPEN, Volume


def verify(folder: Path) -> int:
    """Test every checksum in a folder that nothing is using. Returns its last op. Raises DiskUnusable."""
    volume = Volume(folder)
    try:
        while volume.scrub(size=VERIFIED_AT_OPEN):
            pass
        return volume.log.last.op
    finally:
        volume.close()


def restore(source: Path, data: Path) -> int:
    """Make `data`/replica-1 to 5 from `source`, which is left as it is. Returns the number of entries."""
    if not (source / layout.META_FILE).is_file():
        raise InputError(f"{source}: expected a backup or a replica's folder, with a {layout.META_FILE} file")
    entries = 0

    def fill(folder: Path) -> layout.Label:
        nonlocal entries
        label = layout.read_label(source)
        if label is None or label.meta.blank:
            raise DiskUnusable("it is a replacement that never caught up")
        for path in layout.own_files(source):
            (shutil.copytree if path.is_dir() else shutil.copyfile)(path, folder / path.name)
        entries = verify(folder)
        for path in sorted(folder.rglob("*"), reverse=True):
            sync_path(path)
        return label

    descriptor = layout.lock(source)
    try:
        layout.format_ledger(data, fill)
    except DiskUnusable as error:
        raise InputError(f"{source} cannot be restored, because {error}") from error
    finally:
        os.close(descriptor)
    return entries
