"""Describes the committee annealer's native module to cffi."""

import platform
from pathlib import Path

from cffi import FFI

HERE = Path(__file__).resolve().parent
NETWORK = HERE.parents[1] / "native" / "network.h"
WALK = HERE.parents[2] / "nodes" / "native"
SHARED = [
    NETWORK,
    *map(NETWORK.with_name, ["slots.h", "times.h", "silences.h"]),
    WALK / "rng.h",
    WALK / "lanes.h",
]
POPCOUNT = ["-mpopcnt"] if platform.machine() == "x86_64" else []

ffibuilder = FFI()
ffibuilder.cdef(
    "".join(map(Path.read_text, [NETWORK.with_name("silences.h"), NETWORK, HERE / "committee.h"]))
)
ffibuilder.set_source(
    "rbfoundry.search.plans.committees._native",
    '#include "committee.c"',
    include_dirs=[str(HERE), *(str(path.parent) for path in SHARED)],
    depends=[str(path) for path in [*sorted(HERE.glob("*.[ch]")), *SHARED]],
    extra_compile_args=["-O3", "-Wno-psabi", *POPCOUNT],
)
