"""The heads of the search on networks."""

from rbfoundry.search.policy.head import Head

HEADS: tuple[Head, ...] = ()
