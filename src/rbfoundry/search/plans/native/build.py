"""Describes the annealer's native module to cffi."""

import platform
from pathlib import Path

from cffi import FFI

HERE = Path(__file__).resolve().parent
WALK = HERE.parents[1] / "nodes" / "native"  # for the headers that they share
POPCOUNT = ["-mpopcnt"] if platform.machine() == "x86_64" else []

ffibuilder = FFI()
HEADERS = HERE / "silences.h", HERE / "network.h", HERE / "annealer.h", HERE / "placer.h"
ffibuilder.cdef("".join(map(Path.read_text, HEADERS)))
ffibuilder.set_source(
    "rbfoundry.search.plans._native",
    '#include "annealer.c"',
    include_dirs=[str(HERE), str(WALK)],
    depends=[str(path) for path in [*sorted(HERE.glob("*.[ch]")), *sorted(WALK.glob("*.h"))]],
    extra_compile_args=["-O3", "-Wno-psabi", *POPCOUNT],
)
