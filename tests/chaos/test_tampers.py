"""The judge on a saved history of a good run, with one thing made wrong at a time.

When the history's format changes, record it again:

    python -m testbed chaos --only setbacks --only kill --only backup \\
        --rate 60 --workers 2 --folder /tmp/chaos
    tar -C /tmp/chaos -c history.jsonl faults.jsonl | xz -9 > tests/data/chaos-history.tar.xz
"""

import gc
import tarfile
from collections.abc import Iterator
from functools import cache
from pathlib import Path

import pytest

from testbed.chaos import history as h
from testbed.chaos.judge import PROMISES, judge
from testbed.chaos.judge.facts import Facts
from testbed.chaos.judge.findings import Finding
from tests.chaos.tampers import TAMPERS, Tamper

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def files(tmp_path_factory: pytest.TempPathFactory) -> tuple[Path, ...]:
    folder = tmp_path_factory.mktemp("history")
    with tarfile.open(Path(__file__).parents[1] / "data/chaos-history.tar.xz") as archive:
        archive.extractall(folder, filter="data")
    return folder / "history.jsonl", folder / "faults.jsonl"


@pytest.fixture
def history(files: tuple[Path, ...]) -> Iterator[h.History]:
    yield h.History.read(files)
    gc.unfreeze()


def breaches(history: h.History, promise: int) -> set[str]:
    list(PROMISES.values())[promise - 1](Facts(history), finding := Finding(""))
    return set(finding.breaches)


@cache
def breaches_as_saved(files: tuple[Path, ...], promise: int) -> set[str]:
    """A later checker or learner may differ from the one that ran, which is no tamper's doing."""
    return breaches(h.History.read(files), promise)


@pytest.mark.parametrize(
    ("promise", "symptom", "tamper"), TAMPERS, ids=[tamper.__name__ for _, _, tamper in TAMPERS]
)
def test_the_judge_sees(
    files: tuple[Path, ...], history: h.History, promise: int, symptom: str, tamper: Tamper
) -> None:
    tamper(history)
    assert symptom in "\n".join(breaches(history, promise) - breaches_as_saved(files, promise))


def test_every_promise_has_a_tamper() -> None:
    assert {promise for promise, _, _ in TAMPERS} == set(range(1, len(PROMISES) + 1))


def test_a_history_that_is_cut_short_is_untested(history: h.History) -> None:
    events = [event for event in history.events if not isinstance(event, h.Ended | h.Stored)]
    assert judge(h.History(events[:500])).outcome == "untested"
