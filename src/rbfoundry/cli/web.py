"""Hands the web server to the coordinators, whose package may not import it."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from rbfoundry.launch.roles import Web


def load_web() -> "Web":
    from rbfoundry.web.server import serving

    return serving
