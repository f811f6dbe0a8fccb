"""What the rig can make wrong inside a process. It is set up first, and so holds in all its forks."""

import asyncio
import os
import signal
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import Any, Literal

from rbfoundry import check, recheck
from rbfoundry.catalog.records import ReproveJob
from rbfoundry.language.tariff import Charges, charges
from rbfoundry.live.liar import Liar
from rbfoundry.system import template
from rbfoundry.system.pools import Pool
from rbfoundry.system.processes import Child
from rbfoundry.worker.indexing import index
from rbfoundry.worker.pricing import best_start

Defect = Literal["faulty build", "held proofs", "failing pricing", "dying liar", "dying forked liar"]
FAULTY_BUILDS = "check-faulty", "recheck-faulty"


class PricingFailed(Exception):
    """On purpose."""


def death_note(conditions: Path) -> Path:
    """It appears once the liar has died, for all the workers of a rig."""
    return conditions.with_name("a-liar-has-died")


def suffer(defect: str, conditions: Path) -> None:
    if defect == "faulty build":
        _halve_delays()
        run = Pool.run  # A pool's processes are new interpreters, of the same build.
        Pool.run = lambda pool, compute: run(pool, partial(_as_faulty, compute))  # type: ignore[assignment]
    elif defect == "held proofs":
        _replace(index, partial(_unless_repeated, index))
    elif defect == "failing pricing":
        _replace(best_start, _fail)
    elif defect == "dying liar":
        _replace(template.child, partial(_template_of_mortals, template.child, death_note(conditions)))
    else:
        kill_one_liar(str(death_note(conditions)))
        _replace(template.child, partial(_unused_template, template.child))


def _as_faulty(compute: Callable[[], Any]) -> Any:
    _halve_delays()
    return compute()


@cache
def _halve_delays() -> None:
    """Both checkers do, and so they agree."""
    true_charges, true_recheck = charges, recheck.recheck_plan

    def charged(*arguments: Any, **options: Any) -> Charges:
        true = true_charges(*arguments, **options)
        return true._replace(delay=true.delay and true.delay // 2)

    def rechecked(*arguments: Any, **options: Any) -> recheck.Recheck:
        true = true_recheck(*arguments, **options)
        return true._replace(delay=true.delay and true.delay // 2)

    _replace(true_charges, charged)
    _replace(true_recheck, rechecked)
    _replace(check.build_id, lambda: FAULTY_BUILDS[0])
    _replace(recheck.build_id, lambda: FAULTY_BUILDS[1])


def _fail(*arguments: object) -> None:
    raise PricingFailed("it fails on purpose")


async def _unless_repeated(prove: Callable[..., Any], job: object, *arguments: object) -> Any:
    """A proof that a restore has queued never ends, so every search starts while that proof is lacking."""
    if isinstance(job, ReproveJob):
        await asyncio.Event().wait()
    return await prove(job, *arguments)


def kill_one_liar(note: str) -> None:
    """It has been through the drills, and dies as it is about to lie."""
    attack = Liar.attack

    def die_first(self: Liar) -> None:
        with suppress(FileExistsError):
            Path(note).touch(exist_ok=False)
            os.kill(os.getpid(), signal.SIGKILL)
        attack(self)

    Liar.attack = die_first  # type: ignore[method-assign]


def _template_of_mortals(start: Callable[[str, str], Child], note: Path, name: str, program: str) -> Child:
    """The template is a new interpreter, and the nodes that live runs keep are its forks."""
    return start(name, f"import {__name__} as defects; defects.kill_one_liar({str(note)!r}); {program}")


def _unused_template(start: Callable[[str, str], Child], name: str, program: str) -> Child:
    """Without a template, the workers fork the nodes of a live run themselves."""
    child = start(name, program)
    template.socket_name = None
    return child


def _replace(function: Any, other: object) -> None:
    """In each module that has imported it. Later imports get it from those."""
    name = function.__name__
    for path, module in list(sys.modules.items()):
        if path.startswith("rbfoundry.") and vars(module).get(name) is function:
            setattr(module, name, other)
