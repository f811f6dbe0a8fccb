"""Opens a ledger or backup of any earlier format.

Entries of formats 1 to 7 are applied by their releases' own rules (earlier/). All the rows are then converted
(rows.py), before any later command. A replica has that done by another process beforehand, and gets the
same rows as if that command had done it. Formats 8 to 10 have today's rows, and the catalog applies
their entries: the few rules that have changed since ask `Tables.format`.
"""

from collections.abc import Callable

from rbfoundry.catalog.application import Catalog, rejecting
from rbfoundry.catalog.tables import META_KEY
from rbfoundry.ledger.application import Context, Reader, Store
from rbfoundry.ledger.state import Transaction

ROWS_SINCE = 8
"""The first format that had today's rows."""
_FORMAT_KEY, _FORMAT = b"format", b"%d" % ROWS_SINCE


class UpgradingCatalog(Catalog):
    """The application that replicas run."""

    def apply(self, store: Store, command: bytes, context: Context) -> bytes:
        if context.format < ROWS_SINCE:
            from rbfoundry.upgrade.earlier import entries  # Only the first start needs it.

            with rejecting():
                entries.apply(store, command, context)
            return b""
        if store.get(_FORMAT_KEY) is None:
            self.convert(store, rows := Transaction(store))
            for key, value in rows.changes.items():
                if value is None:
                    store.delete(key)
                else:
                    store.put(key, value)
        return super().apply(store, command, context)

    def has_old_rows(self, store: Reader) -> bool:
        return store.get(_FORMAT_KEY) is None and store.get(META_KEY) is not None

    def convert(self, old: Reader, new: Store, report: Callable[[str], None] = lambda _: None) -> None:
        if self.has_old_rows(old):  # Otherwise the ledger is new.
            from rbfoundry.upgrade import rows

            rows.convert(old, new, report)
        new.put(_FORMAT_KEY, _FORMAT)
