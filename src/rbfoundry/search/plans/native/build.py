"""Describes the annealer's native module to cffi."""

import platform
from pathlib import Path

from cffi import FFI

HERE = Path(__file__).resolve().parent
WALK = HERE.parents[1] / "nodes" / "native"  # for its random generator
POPCOUNT = ["-mpopcnt"] if platform.machine() == "x86_64" else []

ffibuilder = FFI()
ffibuilder.cdef((HERE / "network.h").read_text() + (HERE / "annealer.h").read_text())
ffibuilder.set_source(
    "rbfoundry.search.plans._native",
    '#include "annealer.c"',
    include_dirs=[str(HERE), str(WALK)],
    depends=[str(path) for path in [*sorted(HERE.glob("*.[ch]")), WALK / "rng.h"]],
    extra_compile_args=["-O3", "-Wno-psabi", *POPCOUNT],
)
