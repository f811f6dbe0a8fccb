"""Trains a library: it serves drawn requests, and learns from each plan that the checker verifies."""

from collections.abc import Iterator, Mapping
from concurrent.futures import FIRST_COMPLETED, ProcessPoolExecutor, wait
from contextlib import ExitStack
from itertools import islice
from pathlib import Path
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from rbfoundry.core.errors import InputError
from rbfoundry.language.plan_bounds import floors
from rbfoundry.search.plans.shapes.library import SUFFIX, Library, Shelf, file_name
from rbfoundry.search.plans.shapes.requests import FAULTS, drawn_request
from rbfoundry.search.plans.shapes.shape import read_note
from rbfoundry.search.plans.solving import Budget, solve
from rbfoundry.search.plans.tactics import PlanTactics
from rbfoundry.system.durable import locked, write_file

# A library must not stay with what it found first, so training now and then runs far longer, and warmer.
_BRIEF = Budget(8, 0.25, 5), PlanTactics(opening=2)
_DEEP = (
    Budget(12, 2, 5),
    PlanTactics(
        opening=2,
        first_steps=200,
        warmth=0.65,
        gaining_warmth=0.4,
        shape_odds=1,
        fresh_odds=0.5,
        variant_odds=0.4,
    ),
)
_DEEP_SHARE = 0.15
_SHRINKING = 0.95  # of each shelf, for as long as an export is too large
_LEVEL = 15  # of compression


class Served(NamedTuple):
    """`excess` is how many times the lower bound its plan costs, or 0 if none was found."""

    name: str
    note: bytes
    excess: float


def serve(folder: Path, name: str, faults: Mapping[str, float]) -> Served:
    (problem, limits), random = drawn_request(name, faults), Random(f"search {name}")
    budget, tactics = _DEEP if random.random() < _DEEP_SHARE else _BRIEF
    harvests = solve(
        problem, limits, random.getrandbits(63), budget, library=Library(folder), tactics=tactics
    )
    finds = [found for harvest in harvests for found in harvest.found]
    if not finds or not finds[-1].charges:
        return Served(name, b"", 0)
    return Served(name, finds[-1].note, finds[-1].charges.price / floors(problem).price)


def train(folder: Path, requests: int, cores: int, faults: Mapping[str, float] = FAULTS) -> Iterator[Served]:
    """Goes on from the library in the folder, which has a whole one at every moment."""
    with ExitStack() as stack:
        try:
            stack.enter_context(locked(folder))
        except BlockingIOError:
            raise InputError(f"another process is training the library in {folder}") from None
        pool = stack.enter_context(ProcessPoolExecutor(cores))
        library = Library(folder)
        first = sum(library.shelf(name).notes for name in library.names)
        names = (f"training {first} {number}" for number in range(requests))
        running = {pool.submit(serve, folder, name, faults) for name in islice(names, cores + 1)}
        while running:
            done, running = wait(running, return_when=FIRST_COMPLETED)
            running |= {pool.submit(serve, folder, name, faults) for name in islice(names, len(done))}
            for served in (one.result() for one in done):
                if note := read_note(served.note):
                    library = library.learned(served.name, served.note)
                    write_file(folder / file_name(note.shelf), library.shelf(note.shelf).to_bytes())
                yield served


def export(folder: Path, target: Path, most_bytes: int) -> tuple[int, int]:
    """Replaces the target's shelves with the shapes that have won lately. Gives their number and size."""
    library, share = Library(folder), 1.0
    while True:
        shelves = {name: _settled(library.shelf(name), share) for name in library.names}
        files = {file_name(name): shelf.to_bytes(_LEVEL) for name, shelf in shelves.items() if shelf.entries}
        if (size := sum(map(len, files.values()))) <= most_bytes:
            break
        share *= min(most_bytes / size, _SHRINKING)
    for name, data in files.items():
        write_file(target / name, data)
    for file in (file for file in target.glob(f"*{SUFFIX}") if file.name not in files):
        file.unlink()
    return sum(len(shelf.entries) for shelf in shelves.values()), size


def _settled(shelf: Shelf, share: float) -> Shelf:
    """Its lessons give way to the weights that were fitted to them, and its shapes belong to no verdict."""
    shelf = shelf.refitted().pruned(int(share * len(shelf.entries)))
    entries = tuple(replace(entry, key="") for entry in shelf.entries)
    return replace(shelf, entries=entries, priors=shelf.weights, lessons=())
