"""The typed Python client of a cluster's HTTP API.

Every call is safe to repeat, so the client retries and moves between coordinators by itself.
"""

from rbfoundry.access import forget, remember
from rbfoundry.client.calls import Client

__all__ = ["Client", "forget", "remember"]
