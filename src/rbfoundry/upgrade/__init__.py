"""Opens a ledger or backup of any earlier format.

Entries of formats 1 to 7 are applied by their releases' own rules (earlier/). The first later command then
converts all the rows in one write (rows.py). That is part of the log, so every replica does the same, and one
that is stopped meanwhile simply does it again. Format 8 has today's rows, and the catalog itself applies its
entries: the few rules that have changed since ask `Tables.format`.
"""

from collections.abc import Hashable
from functools import lru_cache
from typing import Any, cast

from rbfoundry.catalog.application import Catalog, rejecting
from rbfoundry.catalog.tables import META_KEY
from rbfoundry.ledger.application import Context, Reader, Store, Wait
from rbfoundry.ledger.disk import Position
from rbfoundry.ledger.state import Transaction, applied_position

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
        if store.get(_FORMAT_KEY) != _FORMAT:
            for key, value in _converted(store).changes.items():
                if value is None:
                    store.delete(key)
                else:
                    store.put(key, value)
            store.put(_FORMAT_KEY, _FORMAT)
            _converted_at.cache_clear()
        return super().apply(store, command, context)

    def query(self, store: Reader, query: bytes, role: str) -> bytes | Wait:
        """A query that comes before that first command sees the rows as it will leave them."""
        if store.get(_FORMAT_KEY) != _FORMAT:
            store = _converted_at(cast(Hashable, store), applied_position(store))
        return super().query(store, query, role)


def _converted(store: Reader) -> Transaction:
    if store.get(META_KEY) is None:
        return Transaction(store)
    from rbfoundry.upgrade.rows import converted

    return converted(store)


@lru_cache(maxsize=1)
def _converted_at(store: Any, position: Position) -> Transaction:
    return _converted(store)
