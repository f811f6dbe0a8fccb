"""A worker finds nothing twice, so it must be able to repeat every find that bars its search."""

from unittest.mock import MagicMock

from rbfoundry.api import Effort
from rbfoundry.cluster.messages import Advice, Find
from rbfoundry.core.problem import Problem
from rbfoundry.worker.offload import Offload
from rbfoundry.worker.searching import MOST_FINDS, WorkerSearch
from tests.catalog.bench import order_for


def test_an_early_quick_find_is_repeated_after_many_cheaper_slow_ones():
    order = order_for(Problem.named("byzantine:1/07"), 1, 0, Advice())
    search = WorkerSearch(order, MagicMock(), Offload(), lambda: None)
    quick, unchecked = Find("quick", (500, 2), True), Find("it may fail", (499, 2), False)
    slow = [Find(f"slow {messages}", (messages, 5), True) for messages in range(400, 300, -1)]
    for find in quick, unchecked, *slow:
        search._gather(Effort(), [find], [])
    search.heard(work := search.take_work())
    search.repeat_finds()
    assert work.finds == search.take_work().finds == (quick, unchecked, *slow[-MOST_FINDS:])
