"""Protocols and plans that several live runs use."""

import json
import re

from rbfoundry.live import OriginPlan
from testbed.known import source
from testbed.networks.known import FOLDER


def saved(name):
    plans = json.loads((FOLDER / f"{name}.json").read_text())["plans"]
    prices = {plan["origin"]: plan["price"] for plan in plans}
    return [OriginPlan(tuple(plan["ranks"]), plan["source"]) for plan in plans], prices


SUBTLE = """protocol subtle
on broadcast: send A to others, deliver
at others on A from origin: send B to others, send D to others
at others on B from 7 of others: deliver, send C to others
at others on C from 7 of others: send D to others
at others on D from 2 of others: send D to others
at others on D from 7 of others: deliver
"""


SIGNED_BRACHA = re.sub("(?m)^protocol .*", "\\g<0>\nsigned", source("bracha"))
