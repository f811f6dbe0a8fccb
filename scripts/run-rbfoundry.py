"""The rest of `scripts/rbfoundry`. It reads `setup`'s stamp itself, which is sooner than starting `setup`."""

import os
import sys

ROOT = os.path.join(os.path.dirname(__file__), "..")


def read(name: bytes | str) -> bytes:
    with open(os.path.join(ROOT, os.fsdecode(name)), "rb") as file:
        return file.read()


def is_installed() -> bool:
    try:
        checkout, names, contents = read(".venv/installed").split(b"\n", 2)
        return os.path.samefile(checkout, ROOT) and contents == b"".join(map(read, names.split()))
    except (OSError, ValueError):
        return False


if __name__ != "__main__":  # A replica's vetting process loads its parent's script.
    pass
elif is_installed():
    from rbfoundry.__main__ import main

    main()
else:
    script = '"$0/scripts/setup" && exec "$0/.venv/bin/rbfoundry" "$@"'
    os.execv("/bin/sh", ["sh", "-c", script, ROOT, *sys.argv[1:]])
