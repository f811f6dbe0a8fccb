from pathlib import Path

import numpy as np

from rbfoundry.search import rows
from rbfoundry.search.audits import Audits
from tests.search.support import screened, shop_for

PADDED = (Path(__file__).parents[2] / "testbed/data/protocols/bracha.rbp").read_text() + (
    "on READY from 6 of all: deliver\non ECHO from 7 of all: deliver\n"
    "on ECHO from 6 of all: send READY to all\n"
)


def children_of(shop, parent):
    children = rows.take(parent, np.zeros(200, np.intp))
    shop.edit(children, shop.descending)
    shop.screens.cost(children)
    return children


def test_nothing_is_checked_before_time_is_earned():
    shop = shop_for(7, "byzantine:2")
    audits = Audits(shop.screens, 0.2)
    audits.offer(children_of(shop, screened(shop, PADDED)))
    assert audits.take() is None
    audits.earn(0.004)
    assert audits.take() is not None


def test_checks_use_up_their_share_and_go_to_the_longest_that_pass():
    shop = shop_for(7, "byzantine:2")
    audits, parent, checked = Audits(shop.screens, 0.2), screened(shop, PADDED), []
    for _ in range(200):
        audits.offer(children_of(shop, parent))
        audits.earn(0.004)
        while (chosen := audits.take()) is not None:
            checked.append(chosen)
            audits.spend(0.002)
    chosen = rows.join(*checked)
    assert 95 <= len(chosen) <= 101
    assert (chosen["level"] == shop.screens.top_level).all()
    assert (chosen["bulk"] >= parent["bulk"] + 2).all()


def test_short_children_are_never_checked():
    shop = shop_for(7, "crash:1")
    audits = Audits(shop.screens, 0.2)
    flood = "protocol p\non broadcast: send A to all\non A from all: send A to all, deliver\n"
    audits.offer(children_of(shop, screened(shop, flood)))
    audits.earn(1.0)
    assert audits.take() is None
