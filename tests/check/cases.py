"""Plans under cut links, and signed protocols, that both checkers' tests use."""

import json

from rbfoundry.check import check
from rbfoundry.check.orders import ORDERS, SWEEPS
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.verdict import Reason
from testbed.known import DATA

WAYS = [{"reduce": stage} for stage in list(Reduction)[1:]] + [{"order": one} for one in (*ORDERS, *SWEEPS)]
ROUND_THE_RING = ["a1", "b1", "d1", "c1"]
ALONG_A_TREE = """protocol tree
role b = 1
role d = 1
role c = 1
on broadcast: send A to b+d, deliver
at b on A from origin: send A to c
at others on A from all: deliver
"""


def outcomes(protocol, adversary, ways):
    verdicts = (check(protocol, adversary, key="none", max_states=20_000, **way) for way in ways)
    return {verdict.outcome for verdict in verdicts if verdict.reason is not Reason.STATE_LIMIT}


ANSWERS = [json.loads(line) for line in (DATA / "signed-answers.jsonl").read_text().splitlines()]
ONE_LIAR = next(case["source"] for case in ANSWERS if case.get("name") == "one-liar")
