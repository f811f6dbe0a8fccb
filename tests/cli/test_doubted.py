"""Commands that act on what the ledger says, when it says that something is in doubt or ambiguous."""

from contextlib import nullcontext
from unittest.mock import Mock

import pytest
from click.testing import CliRunner

from rbfoundry import api, check, recheck
from rbfoundry.catalog import commands as c
from rbfoundry.cli import connect
from rbfoundry.cli.commands.protocols import export
from rbfoundry.cli.commands.requests import cancel
from rbfoundry.cli.fleet import rollouts
from rbfoundry.core.errors import InputError
from testbed.known import source
from tests.catalog.bench import LIAR
from tests.coordinator.for_networks import DEAR, GOOD, LOCAL, UNEVEN, Networked


def test_an_answer_that_has_lost_a_plan_is_not_exported(monkeypatch, tmp_path):
    world = Networked()
    world.search("r", UNEVEN, origins=("a1", "b1"))
    world.find_plan(GOOD, LOCAL, UNEVEN)
    world.find_plan(DEAR, LOCAL[4:] + LOCAL[:4], UNEVEN)
    world.run(5)
    world.do(c.SaveAudit(world.stamp, "background", 0, 1, (c.Finding(0, flaw="wrong"),)))
    assert world.request("r").closed and len(world.request("r").plans) == 1
    client = Mock(request=world.request, show=lambda key: world.ask(c.ShowKey(key)))
    monkeypatch.setattr(export, "consulted", lambda *_, **__: nullcontext(client))
    ran = CliRunner().invoke(export.command, ["--request", "r", "--out", str(tmp_path / "out")])
    assert ran.exit_code == 20 and "disputed" in ran.output and not (tmp_path / "out").exists()


@pytest.mark.parametrize("build", [check.build_id, recheck.build_id])
def test_a_rollout_takes_no_proof_from_its_own_build_once_that_is_withdrawn(monkeypatch, tmp_path, build):
    status = api.Status(True, (), (), (), counts=api.Counts(), builds=(api.Build(build(), withdrawn=True),))
    client = Mock(status=lambda: status, show=Mock(side_effect=api.NotFound("no such key")))
    monkeypatch.setattr(rollouts, "Rollout", lambda *parts: parts)
    _, _, provers, trust, *_ = rollouts.make_rollout(client, tmp_path, None, True, print)
    assert trust("0" * 64) == "doubted"
    with pytest.raises(InputError, match=f"{build()} was withdrawn"):
        provers.protocol(source("bracha"), (LIAR,))


def test_a_cancel_ends_the_open_check_that_has_the_id_of_an_ended_request(monkeypatch):
    world, ada = Networked(0), api.Engineer("ada")
    world.submit("harbour", seconds=0)
    world.check("harbour")
    client = Mock(
        cancel=lambda name: world.do(c.Cancel(name, ada)),
        cancel_task=lambda name: world.do(c.CancelTask(name, ada)),
    )
    monkeypatch.setattr(connect, "consulted", lambda *_, **__: nullcontext(client))
    assert CliRunner().invoke(cancel.command, ["harbour"]).output == "harbour is cancelled\n"
    assert world.ask(c.GetCheck("harbour")).state == "cancelled"
