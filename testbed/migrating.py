"""The real runtime on the machine with streams, with the migration wired up as the product will have it.

journal/controller/streams-migration.md lists the steps.
"""

import socket

from rbfoundry.controller import disk
from rbfoundry.controller.upgrade.migration import migrate_folder, take_archive
from rbfoundry.core.errors import InputError
from testbed.streams_runtime import StreamsController

FORMAT = 7


def raise_disk_format(assign=setattr):
    """Make `Disk` write the new machine's format, and call every earlier one outdated."""
    stamp = f"PRAGMA user_version = {FORMAT}; PRAGMA application_id = {FORMAT};"
    assign(disk, "_SCHEMA", disk._SCHEMA.replace(disk._STAMP, stamp))
    assign(disk, "FORMAT", FORMAT)
    assign(disk, "OLDEST_FORMAT", FORMAT)


class MigratingController(StreamsController):
    def __init__(self, *given, archive=None, **options):
        super().__init__(*given, **options)
        self._archive = archive

    def open_store(self, folder):
        try:
            return disk.Disk(folder)
        except disk.Outdated:
            if self._first_start:
                raise InputError(f"{folder} has been used, so this is not a first start") from None
        given = self._keys.member, self._group.chain, self._bundle, self._archive
        migrate_folder(folder, *given, self._rehearse)
        return disk.Disk(folder)

    def _rehearse(self, draft):
        machine = super()._open_machine(draft, first_start=False)
        if not isinstance(self._listening, socket.socket):
            self._listen(machine).close()
        return machine

    def _open_machine(self, store, first_start, mark=""):
        machine = super()._open_machine(store, first_start, mark)
        if self._archive:
            take_archive(machine, self._archive)
        return machine
