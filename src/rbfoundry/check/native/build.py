"""Builds the checker's kernel as `rbfoundry.check._native`."""

import platform
from hashlib import sha256
from pathlib import Path

from cffi import FFI

FOLDER = Path(__file__).resolve().parent
# Compiled as one unit, in this order, so that calls inline.
FILES = (
    "space.h",
    "space.c",
    "spread.c",
    "bounds.c",
    "decide.c",
    "order.c",
    "circuit.c",
    "sweep.c",
    "expand.c",
    "estimate.c",
    "literal.c",
    "store.c",
    "search.c",
    "attack.c",
)

# The module carries a digest of what it was built from, so a stale build cannot pass for a new one.
digest = sha256(b"".join((FOLDER / name).read_bytes() for name in ("api.h", *FILES))).hexdigest()

ffibuilder = FFI()
ffibuilder.cdef((FOLDER / "api.h").read_text() + "static const char *const source_digest;")
ffibuilder.set_source(
    "rbfoundry.check._native",
    "".join(f'#include "{name}"\n' for name in FILES)
    + f'static const char *const source_digest = "{digest}";',
    include_dirs=[str(FOLDER)],
    extra_compile_args=[
        "-O3",
        "-Werror=incompatible-pointer-types",
        *(["-mpopcnt"] if platform.machine() == "x86_64" else []),
    ],
)
