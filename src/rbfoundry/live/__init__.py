"""The controller runtime, and live runs that put it under faults."""

from rbfoundry.controller.bundle import Bundle, OriginPlan, load_bundle
from rbfoundry.controller.config import MAX_PAYLOAD, Limits
from rbfoundry.controller.controller import Controller, ControllerStopped, Removed
from rbfoundry.controller.events import (
    Delivery,
    Event,
    Expired,
    Health,
    Missed,
    NotConfirmed,
    Replayed,
    Superseded,
)
from rbfoundry.controller.group import Group, Keys, Member, make_group
from rbfoundry.controller.node.client import NodeClient
from rbfoundry.live.host import Host, LocalHost
from rbfoundry.live.report import LiveResult, prune_runs
from rbfoundry.live.run import run_live, run_live_async, run_plans, run_plans_async

__all__ = [
    "MAX_PAYLOAD",
    "Bundle",
    "Controller",
    "ControllerStopped",
    "Delivery",
    "Event",
    "Expired",
    "Group",
    "Health",
    "Host",
    "Keys",
    "Limits",
    "LiveResult",
    "LocalHost",
    "Member",
    "Missed",
    "NodeClient",
    "NotConfirmed",
    "OriginPlan",
    "Removed",
    "Replayed",
    "Superseded",
    "load_bundle",
    "make_group",
    "prune_runs",
    "run_live",
    "run_live_async",
    "run_plans",
    "run_plans_async",
]
