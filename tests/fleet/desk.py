"""An operator's commands, with a stand-in for the cluster. North has a protocol, and Moor has plans."""

import json
from contextlib import nullcontext
from functools import cache
from pathlib import Path
from types import SimpleNamespace

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.cli.commands.protocols import fleet
from rbfoundry.cli.fleet import apply as fleet_apply
from rbfoundry.cli.fleet import dossier as fleet_dossier
from rbfoundry.cli.main import cli
from rbfoundry.fleet.rollout import epochs
from rbfoundry.proof.prove import prove_plan
from testbed.known import source
from testbed.networks.bundles import CORE_OF_FOUR, SPOKES, THROUGH_THE_CORE
from tests.fleet.simulated import Batching
from tests.web.staged import found

WASTE = "at core on INIT from origin: send SPARE to all\n"
HEADER = "Group,Controller,Failure kind,Budget,IP address,Network file"
NORTH = [f"North,n{host},1 crash,30,127.9.1.{host}," for host in range(1, 5)]
MOOR = [f"Moor,{name},1 liar,,127.9.2.{host},net.toml" for host, name in enumerate("abcdef", 1)]


@cache
def _plan(text, origin):
    verdict, costs = prove_plan(text, origin)
    key = verdict.key
    proof = api.Proof(origin.adversary.fault, key, verdict.steps, verdict.states, "one", "other", None)
    return api.Plan(
        origin.ranks[0], origin.ranks, text, key, *costs, verdict.messages, verdict.steps, False, False, proof
    )


class Desk(Batching):
    def __init__(self):
        super().__init__()
        self.is_improved, self.standing, self.searches, self._requests = False, "verified", [], {}

    def submit(self, question, request_id):
        run, plans, protocols = (
            api.LiveRun("confirmed", "w", "runs/1", 0, {"broadcasts": 27, "ledger_format": 7}),
            [],
            [],
        )
        self.searches.append(question.seconds)
        for origin in question.problem().origins() if question.is_on_network else ():
            text = CORE_OF_FOUR if origin.ranks[0] < "e" else THROUGH_THE_CORE
            plan = _plan(text + WASTE * (not self.is_improved), origin)
            kept = api.InstalledPlan(plan.source, plan.ranks) in question.installed
            plans.append(replace(plan, kept=kept, proof=replace(plan.proof, live=run)))
        if not plans:
            one = found(source("ring" if self.is_improved else "eager"), question.n, question.faults[0])
            protocols.append(replace(one, proofs=(replace(one.proofs[0], live=run),)))
        answer = api.Answer("found", tuple(protocols))
        request = api.Request(request_id, "e", question, "done", 0, answer=answer, plans=tuple(plans))
        return self._requests.setdefault(request_id, request)

    def request(self, request_id, wait=0):
        return self._requests[request_id]

    def status(self):
        return SimpleNamespace(counts={}, builds=())

    def show(self, key):
        return api.KeyReport(key, 4, "crash:1", "", self.standing, ())

    def run(self, *arguments, code=0, **options):
        done = CliRunner().invoke(cli, arguments, catch_exceptions=False, **options)
        assert done.exit_code == code, done.output
        return json.loads(done.stdout) if "--json" in arguments else " ".join(done.output.split())

    def roll(self, *options, code=0):
        said = self.run("fleet", "fleet.csv", "--rollout", "out", "--offline", "--json", *options, code=code)
        return {one["group"]: one for one in said["rollout"]}

    def propose(self, *options):
        return self.roll("--dry-run", "--save", "change.json", *options)

    def apply(self, *options, **expected):
        return self.run("fleet", "apply", "change.json", "--offline", *options, **expected)

    def change(self, *options):
        steps = self.propose(*options)
        assert self.apply("--json")["rollout"] == list(steps.values())
        return steps


def certificate(group):
    return epochs.roster_of(epochs.epochs_of(Path("out"), group)[-1]).certificate


def edit(path, old, new):
    data = Path(path).read_bytes()
    assert old.encode() in data
    Path(path).write_bytes(data.replace(old.encode(), new.encode()))


def files(folder="out"):
    return {path: path.read_bytes() for path in Path(folder).rglob("*") if path.is_file()}


@pytest.fixture
def desk(tmp_path, monkeypatch):
    (tmp_path / "desk").mkdir()
    monkeypatch.chdir(tmp_path / "desk")
    Path("net.toml").write_text(SPOKES)
    Path("fleet.csv").write_text("\n".join([HEADER, *NORTH, *MOOR, ""]))
    desk = Desk()
    for module, name in (fleet, "connected"), (fleet_apply, "consulted"), (fleet_dossier, "consulted"):
        monkeypatch.setattr(module, name, lambda *_, **__: nullcontext(desk))
    return desk


def write(desk, code=0):
    return desk.run("fleet", "dossier", "fleet.csv", "--rollout", "out", code=code)


def check(desk, *options, code=0, key="out/foundry.key.pub"):
    return desk.run("fleet", "check-dossier", "dossier.html", "--key", key, *options, code=code)
