"""Seeds of the simulator that show an open bug. Each id names its file in journal/bugs."""

import pytest

from testbed.controller.changes import ChangingRun
from testbed.controller.judge import Violation
from testbed.controller.scenario import Run, simulate


@pytest.mark.xfail(raises=Violation, strict=False, reason="a change to the controller may change the story")
@pytest.mark.parametrize(
    ("seed", "kind"),
    [
        pytest.param(252297, Run, id="own-lines-after-missed"),
        pytest.param(210263, ChangingRun, id="gap-before-handover"),
    ],
)
def test_every_promise_holds(seed, kind):
    assert simulate(seed, kind=kind)["broadcasts"]
