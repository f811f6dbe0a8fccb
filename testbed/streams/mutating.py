"""Plants a mutant in the real machine, and looks for a run that catches it.

python -m testbed.streams.mutating [NAME...]
"""

import argparse
import ast
import inspect
import signal
import sys
import textwrap
from contextlib import ExitStack, contextmanager
from functools import partial
from multiprocessing import Pool
from pkgutil import resolve_name

from testbed.streams.cases import CASES
from testbed.streams.fate import simulate
from testbed.streams.judge.record import Violation
from testbed.streams.mutants import MUTANTS

MOST_SECONDS = 5  # of processor time for one run, since a mutant may never come to rest


def _mutated(function, patches):
    """The function's code with pieces replaced. The source is first printed in a standard layout."""
    tree = ast.parse(textwrap.dedent(inspect.getsource(function)))
    tree.body[0].decorator_list = []
    for old, new in patches:
        if not old:
            tree.body[0].body[:0] = ast.parse(new).body
        elif (text := ast.unparse(tree)).count(old) == 1:
            tree = ast.parse(text.replace(old, new))
        else:
            raise LookupError(
                f"{function.__qualname__} has {old!r} {text.count(old)} times: rewrite the mutant"
            )
    defined = {}
    exec(compile(tree, "<mutant>", "exec"), function.__globals__, defined)
    return defined[function.__name__].__code__


@contextmanager
def planted(name):
    with ExitStack() as stack:
        patches = MUTANTS[name].patches
        for method in {patch[0] for patch in patches}:
            function = resolve_name(f"rbfoundry.controller.streams.{method}")
            stack.callback(setattr, function, "__code__", function.__code__)
            function.__code__ = _mutated(function, [patch[1:] for patch in patches if patch[0] == method])
        yield


def failure_of(run):
    """A mutant that merely crashes proves nothing, so only the judge and the cases' demands count."""
    try:
        run()
    except (Violation, AssertionError) as failure:
        return str(failure) or "a demand of the case"
    return None


def _give_up(*_):
    raise TimeoutError


def _catches(name, run):
    signal.signal(signal.SIGVTALRM, _give_up)
    signal.setitimer(signal.ITIMER_VIRTUAL, MOST_SECONDS)
    try:
        with planted(name):
            failure = failure_of(run)
        return failure if failure and not failure_of(run) else None
    except Exception:
        return None
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)


def hunt(name, seeds):
    """The first run that passes on the true machine and fails on the mutant: its own case, or any other."""
    runs = {case: CASES[case] for case in sorted(CASES, key=lambda case: case != MUTANTS[name].case)}
    runs |= {f"seed {seed}": partial(simulate, seed) for seed in range(seeds)}
    for title, run in runs.items():
        if failure := _catches(name, run):
            return name, f"{title}: {failure}"
    return name, None


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*")
    parser.add_argument("--seeds", type=int, default=300)
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    survivors = 0
    with Pool(options.jobs) as pool:
        for name, found in pool.imap_unordered(partial(hunt, seeds=options.seeds), options.names or MUTANTS):
            survivors += not found
            print(f"{name}\n    {found or 'survives'}", flush=True)
    return bool(survivors)


if __name__ == "__main__":
    sys.exit(main())
