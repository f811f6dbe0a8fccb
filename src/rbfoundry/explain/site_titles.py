"""The names that a sheet gives its sites, which a network file keeps in comments where its own differ."""

import json
import re

_TITLED = re.compile(
    r'^"([\w.-]+)" = \[.*\]  # drawn as ("(?:[ !#-[\]-~]|\\["\\bfnrt]|\\u[0-9a-f]{4})*")$', re.M
)


def title_comment(title: str | None) -> str:
    """For the end of the site's line. It changes no proof."""
    return f"  # drawn as {json.dumps(title)}" if title else ""


def titles_in(network_text: str) -> dict[str, str]:
    """By the site's name in the file. A comment that was written by hand may hold half of a character."""
    found = _TITLED.findall(network_text)
    return {site: json.loads(title).encode(errors="replace").decode() for site, title in found}
