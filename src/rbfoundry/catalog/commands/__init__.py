"""What can be asked of the catalog: commands, which go through the log, and queries, which do not.

Each names the type of its result. Applying a command twice does no harm, so a client that is unsure, or that
has restarted, simply sends it again.
"""

from rbfoundry.catalog.commands.coordinators import *  # noqa: F403
from rbfoundry.catalog.commands.kinds import *  # noqa: F403
from rbfoundry.catalog.commands.queries import *  # noqa: F403
from rbfoundry.catalog.commands.studies import *  # noqa: F403
from rbfoundry.catalog.commands.workers import *  # noqa: F403
