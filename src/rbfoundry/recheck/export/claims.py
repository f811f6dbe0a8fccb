"""The folder's SAT part: the claim as CNF, a DRAT proof of it, and the encoder that makes the CNF again."""

import os
import time
from pathlib import Path

from pysat.solvers import Cadical195

from rbfoundry.recheck.export.cnf import claim, dimacs
from rbfoundry.recheck.export.models import TEMPLATES
from rbfoundry.recheck.reader import Faults, Listed

ENCODER = (
    "reader.py",
    "network.py",
    "wiring.py",
    "program.py",
    "placement.py",
    "encoding.py",
    "clauses.py",
    "export/cnf.py",
)
CONFLICTS_BETWEEN_CLOCK_CHECKS = 5_000


class RefutedError(Exception):
    """The CNF has a solution, so it contradicts the verdict that was to be exported."""


def _proof(clauses: list[list[int]], seconds: float) -> str | None:
    deadline = time.monotonic() + seconds
    with Cadical195(with_proof=True) as solver, open(os.memfd_create("proof"), "rb") as memory:
        # The solver reports no error in writing its temporary file, so a full disk would cut the proof short.
        os.dup2(memory.fileno(), solver.prfile.fileno(), inheritable=False)
        solver.append_formula(clauses)
        while time.monotonic() < deadline:
            solver.conf_budget(CONFLICTS_BETWEEN_CLOCK_CHECKS)
            solved = solver.solve_limited()
            if solved:
                raise RefutedError("the SAT solver found a violating run that both checks missed")
            if solved is not None:
                return "".join(f"{line}\n" for line in solver.get_proof())
    return None


def _encoder() -> dict[str, str]:
    """The encoder's sources, changed only to import each other from one flat folder."""
    paths = [Path(__file__).parent.parent / name for name in ENCODER]
    return {
        f"encoder/{path.name}": path.read_text("utf-8").replace("from rbfoundry.recheck.", "from ")
        for path in paths
    }


def claim_files(text: str, n: int, faults: Faults | Listed, seconds: float) -> dict[str, str]:
    """By file name. There is no proof if it takes longer than `seconds`."""
    clauses = claim(text, n, faults)
    arguments = "network.toml plan.json"
    if isinstance(faults, Faults):
        arguments = f"{n} {faults.liars} {faults.crashes} {faults.uniform:d}"
    files = {
        name: TEMPLATES.get_template(f"{name}.j2").render(arguments=arguments)
        for name in ("ENCODING.md", "run-sat.sh")
    }
    files["claim.cnf"] = dimacs(clauses)
    if (proof := _proof(clauses, seconds)) is not None:
        files["proof.drat"] = proof
    return files | _encoder()
