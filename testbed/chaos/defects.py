"""What the rig can make wrong inside a process. It is set up first, and so holds in all its forks."""

import os
import signal
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import Any, Literal

from rbfoundry import check, recheck
from rbfoundry.language.tariff import Charges, charges
from rbfoundry.live.liar import Liar
from rbfoundry.system import template
from rbfoundry.system.pools import Pool
from rbfoundry.system.processes import Child
from rbfoundry.worker.pricing import best_start

Defect = Literal["faulty build", "failing pricing", "dying liar"]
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
    elif defect == "failing pricing":
        _replace(best_start, _fail)
    else:
        _kill_one_liar(death_note(conditions))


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


def _kill_one_liar(note: Path) -> None:
    """It has been through the drills, and dies as it is about to lie."""
    attack, start_template = Liar.attack, template.child

    def unused_template(name: str, program: str) -> Child:
        """It is a new interpreter, so the workers must fork their nodes themselves."""
        child = start_template(name, program)
        template.socket_name = None
        return child

    def die_first(self: Liar) -> None:
        with suppress(FileExistsError):
            note.touch(exist_ok=False)
            os.kill(os.getpid(), signal.SIGKILL)
        attack(self)

    Liar.attack = die_first  # type: ignore[method-assign]
    _replace(start_template, unused_template)


def _replace(function: Any, other: object) -> None:
    """In each module that has imported it. Later imports get it from those."""
    name = function.__name__
    for path, module in list(sys.modules.items()):
        if path.startswith("rbfoundry.") and vars(module).get(name) is function:
            setattr(module, name, other)
