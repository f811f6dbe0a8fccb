"""The name of this build of the checker: a hash of the code that `proof/trusted.json` lists for it."""

import json
from functools import cache
from hashlib import sha256
from pathlib import Path

from rbfoundry.check._native import ffi, lib

_PACKAGE = Path(__file__).resolve().parents[1]


def trusted_files() -> list[Path]:
    parts = json.loads((_PACKAGE / "proof/trusted.json").read_bytes())
    patterns = [pattern for part in parts if part["build"] == "check" for pattern in part["files"]]
    return sorted(path for pattern in patterns for path in _PACKAGE.glob(pattern))


@cache
def build_id() -> str:
    """Also covers the C that the loaded kernel was compiled from, which may be older than that on disk."""
    digest = sha256(ffi.string(lib.source_digest))
    for path in trusted_files():
        digest.update(f"{path.relative_to(_PACKAGE).as_posix()}\n".encode() + path.read_bytes())
    return f"check-{digest.hexdigest()[:16]}"
