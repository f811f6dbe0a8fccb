"""Describes the walk's native module to cffi."""

import platform
from pathlib import Path

from cffi import FFI

HERE = Path(__file__).resolve().parent
POPCOUNT = ["-mpopcnt"] if platform.machine() == "x86_64" else []

ffibuilder = FFI()
ffibuilder.cdef((HERE / "walk.h").read_text())
ffibuilder.set_source(
    "rbfoundry.search.nodes._native",
    '#include "walk.c"',
    include_dirs=[str(HERE)],
    depends=[str(path) for path in sorted(HERE.glob("*.[ch]"))],
    extra_compile_args=["-O3", "-Wno-psabi", *POPCOUNT],
)
