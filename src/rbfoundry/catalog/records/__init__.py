"""The records that the catalog stores, and how they become bytes. Holds no rule about what may be stored."""

from rbfoundry.catalog.records.cluster import *  # noqa: F403
from rbfoundry.catalog.records.encoding import *  # noqa: F403
from rbfoundry.catalog.records.jobs import *  # noqa: F403
from rbfoundry.catalog.records.proofs import *  # noqa: F403
from rbfoundry.catalog.records.requests import *  # noqa: F403
from rbfoundry.catalog.records.studies import *  # noqa: F403
