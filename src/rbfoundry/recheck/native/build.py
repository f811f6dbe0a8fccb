"""Describes the branch and bound's native module to cffi."""

import hashlib
import platform
from pathlib import Path

from cffi import FFI

HERE = Path(__file__).resolve().parent
POPCOUNT = ["-mpopcnt"] if platform.machine() == "x86_64" else []
SOURCES = sorted(HERE.glob("*.[ch]"))
# The module carries the hash of what it was made from, as the files may since have changed.
DIGEST = hashlib.sha256(b"".join(path.read_bytes() for path in SOURCES)).hexdigest()

ffibuilder = FFI()
ffibuilder.cdef((HERE / "bounds.h").read_text() + "extern const char *const sources_digest;")
ffibuilder.set_source(
    "rbfoundry.recheck._native",
    f'#include "bounds.c"\nconst char *const sources_digest = "{DIGEST}";',
    include_dirs=[str(HERE)],
    depends=[str(path) for path in SOURCES],
    extra_compile_args=["-O3", *POPCOUNT],
)
