"""Hands the web server to the coordinators, whose package may not import it.

Only their parent loads it, beside the other roles' imports: it takes 0.2 s.
"""

import os
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from rbfoundry.launch.roles import Web


def load_web() -> "Web":
    # Importing aiohttp would read the system's authorities for 40 ms. A coordinator trusts only its own.
    os.environ["SSL_CERT_FILE"] = os.devnull
    from rbfoundry.web.server import serving

    return serving
