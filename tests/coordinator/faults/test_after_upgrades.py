"""What a coordinator says of a peer or a request that is left from before a restore or an upgrade."""

from types import SimpleNamespace
from unittest.mock import DEFAULT, AsyncMock, Mock, patch

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.cluster.messages import Overview
from rbfoundry.coordinator.serving import service, status
from rbfoundry.core.errors import InputError
from tests.coordinator.for_networks import FAULTS, PAIR


@pytest.mark.parametrize(("is_of_this_ledger", "state"), [(True, "standby"), (False, "unreachable")])
async def test_a_coordinator_of_another_ledger_is_no_standby(is_of_this_ledger, state):
    coordinator = Mock(number=1, leader=Mock(number=1), ask=AsyncMock(return_value=Overview()), peers="ab")
    coordinator.layout.coordinators = "first", "second"
    coordinator.catalog.ledger.directory.share = AsyncMock(return_value=is_of_this_ledger)
    statuses, _ = await status._coordinators(coordinator)
    assert [one.state for one in statuses] == ["active", state]


async def test_a_saved_request_can_be_repeated_although_its_network_is_now_refused():
    twice = PAIR.replace("}]", '}, { between = ["a", "b"], price = 5, delay = 10 }]')
    asked, ada = api.Question(faults=FAULTS, network=twice), api.Engineer("ada")
    saved = api.Request("r", "ada", replace(asked, n=8), "done", 0.0)
    with patch.multiple(service, Tokens=DEFAULT, CatalogClient=DEFAULT):
        served = service.Service(Mock())
    served._call = AsyncMock(return_value=saved)
    served._computing = SimpleNamespace(run=AsyncMock(side_effect=lambda _, compute, *__: compute()))
    assert await served.submit(ada, asked, "r") == saved
    for engineer, question in (api.Engineer("bob"), asked), (ada, replace(asked, budget=900)):
        with pytest.raises(InputError, match="entry"):
            await served.submit(engineer, question, "r")
