"""The heads of the searches over crowds and per node."""

from rbfoundry.search.policy.head import Head

HEADS: tuple[Head, ...] = ()
