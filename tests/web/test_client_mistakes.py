"""What a client says when its caller interrupts it, or gives it a question of the wrong form."""

import math

import msgspec
import pytest
from click.testing import CliRunner

from rbfoundry import api
from rbfoundry.api.batches import MAX_BODY_BYTES, SentPart
from rbfoundry.cli.main import cli
from rbfoundry.client.calls import _parts
from rbfoundry.client.connections import Connections
from rbfoundry.coordinator.serving.parts import command_for
from tests.coordinator.world import at_once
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


@pytest.mark.parametrize(
    ("mistake", "why"),
    [
        ({"prefer": "quickest"}, "`$.prefer`"),
        ({"n": 4.0}, "`$.n`"),
        ({"faults": "crash:1"}, "`$.faults`"),
        ({"budget": -1}, "budget is -1"),
        ({"seconds": math.nan}, "finite"),
        ({"seed": object()}, "could not be sent"),
        ({"label": "\ud800"}, "surrogates"),
        ({"label": "x" * (1 << 20)}, "size in bytes"),
    ],
)
def test_a_question_of_the_wrong_form_is_refused_alone(mistake, why):
    questions, prepared = [QUESTION] * 100, []
    questions[70] = msgspec.structs.replace(QUESTION, **mistake)
    for part in _parts(questions, 0):
        body = msgspec.json.encode(part)
        assert part.first == len(prepared) and len(body) <= MAX_BODY_BYTES
        prepared += at_once(command_for("b", "ada", msgspec.json.decode(body, type=SentPart))).prepared
    assert [index for index, one in enumerate(prepared) if isinstance(one, str)] == [70]
    assert len(prepared) == 100 and why in prepared[70]
