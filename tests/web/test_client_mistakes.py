"""What a client says when its caller interrupts it, or gives it a question of the wrong form."""

import msgspec
import pytest
from click.testing import CliRunner

from rbfoundry import api
from rbfoundry.catalog.requests.batches import submission
from rbfoundry.cli.main import cli
from rbfoundry.client.connections import Connections
from tests.web.staged import TOKEN

QUESTION = api.Question(4, ("crash:1",), 9)


@pytest.mark.parametrize("command", ["submit --n 7 --fault crash:1 --budget 12", "audit"])
def test_ctrl_c_before_the_first_reply_names_the_work(command, monkeypatch):
    targets = []

    def interrupted(self, endpoint, call, grace):
        targets.append(call.target)
        raise KeyboardInterrupt

    monkeypatch.setattr(Connections, "send", interrupted)
    monkeypatch.setenv("RBFOUNDRY_TOKEN", TOKEN)
    done = CliRunner().invoke(cli, f"{command} --cluster 127.0.0.1:1")
    assert done.exit_code == 130 and f"rbfoundry cancel {targets[-1].rpartition('/')[2]}" in done.output


@pytest.mark.xfail(strict=True, raises=msgspec.ValidationError, reason="a part is decoded as a whole")
def test_a_question_of_the_wrong_form_is_refused_alone():
    sound = msgspec.to_builtins(QUESTION)
    sent = msgspec.json.encode({"questions": [sound, sound | {"prefer": "quickest"}]})
    command = submission("b", "ada", msgspec.json.decode(sent, type=api.BatchPart))
    assert [isinstance(prepared, str) for prepared in command.prepared] == [False, True]
