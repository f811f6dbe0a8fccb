"""What engineers send to a cluster and get back.

The command line, the Python client, the HTTP API and the ledger's records share these types. The module
imports little, because every command loads it, and knows nothing of how a request is served.
"""

from rbfoundry.api.answers import *  # noqa: F403
from rbfoundry.api.batches import *  # noqa: F403
from rbfoundry.api.errors import *  # noqa: F403
from rbfoundry.api.evidence import *  # noqa: F403
from rbfoundry.api.learning import *  # noqa: F403
from rbfoundry.api.questions import *  # noqa: F403
from rbfoundry.api.status import *  # noqa: F403
