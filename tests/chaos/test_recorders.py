"""Brief runs of the independent recorders. Each must hold, and its judge must notice a spoilt record."""

import json
import shutil
import subprocess
import sys

import pytest

from testbed.recorders.cluster import judge, judge_batches, judge_commands
from testbed.recorders.controllers.judge import Judge

pytestmark = pytest.mark.slow


def run(module: str, *options: object) -> str:
    command = [sys.executable, "-m", f"testbed.recorders.{module}", *map(str, options)]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout[-20_000:] + done.stderr
    return done.stdout


def with_cheaper_plans(fields: dict) -> dict:
    return fields | {"price": fields["price"] - 1} if fields.keys() >= {"price", "ranks"} else fields


@pytest.mark.parametrize(
    ("module", "judging", "options"),
    [
        ("cluster", judge, "--seconds 20 --only kill_two,old_disks,kill_coordinator --networks 0.8"),
        ("cluster.batches", judge_batches, "--seconds 15 --clients 2 --size 8"),
        ("cluster.commands", judge_commands, "--seconds 15 --size 4"),
    ],
    ids=["requests", "batches", "commands"],
)
def test_a_clusters_record_holds_until_its_prices_are_changed(tmp_path, capsys, module, judging, options):
    run(module, *options.split(), "--workers", 3, "--folder", tmp_path)
    lines = (tmp_path / "record.jsonl").read_text().splitlines()
    events = [json.loads(line, object_hook=with_cheaper_plans) for line in lines]
    assert any(event["kind"] == "fault" for event in events)
    is_broken, _ = judging.judge(events)
    assert is_broken
    assert any(line.startswith(("BROKEN W5", "W5")) for line in capsys.readouterr().out.splitlines())


@pytest.mark.skipif(not shutil.which("faketime"), reason="wrong clocks need faketime")
def test_a_pairs_record_holds_until_a_confirmed_or_expired_broadcast_is_changed(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    run("controllers.starts", "--n=2", "--fault=crash:1", "--seconds=0", "--step=go_back", "--keep")
    [file] = tmp_path.glob("starts-*/record.json")
    record = json.loads(file.read_text().replace('"event": "expired"', '"event": "replayed"'))
    confirmed = next(line for run in record["runs"] for line in run["lines"] if "confirmed" in line)
    record["logs"]["a"] = [event for event in record["logs"]["a"] if event.get("text") != confirmed["text"]]
    assert Judge(record).broken.keys() >= {"confirmed and lost", "`expired` is wrong"}
