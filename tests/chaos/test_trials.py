"""What the `chaos` commands show while they run."""

import asyncio
from contextlib import nullcontext

import pytest

from testbed.chaos.cli import trials

pytestmark = pytest.mark.slow


def test_a_run_shows_how_much_it_has_recorded(tmp_path, monkeypatch):
    shown = asyncio.Queue()

    async def trial(place):
        (place / "history.jsonl").write_bytes(bytes(3 << 20))
        async with asyncio.timeout(60):
            while "3.0 MiB" not in await shown.get():
                pass
        return [place / "history.jsonl"]

    judged = []
    monkeypatch.setattr(trials, "status_line", lambda: nullcontext(shown.put_nowait))
    monkeypatch.setattr(trials, "report_on", lambda files, as_json: judged.extend(files))
    trials.run_and_report(trial, tmp_path, as_json=False)
    assert judged == [tmp_path / "history.jsonl"]
