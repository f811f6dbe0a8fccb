"""The controller runtime, and live runs that put it under faults."""

from rbfoundry.live.bundle import Bundle, load_bundle
from rbfoundry.live.config import MAX_PAYLOAD, Limits
from rbfoundry.live.controller import Controller, ControllerStopped
from rbfoundry.live.events import Delivery, Event, Health, Missed, Replayed
from rbfoundry.live.group import Group, Keys, Member, make_group
from rbfoundry.live.harness.host import Host, LocalHost
from rbfoundry.live.harness.report import LiveResult, prune_runs
from rbfoundry.live.harness.run import run_live, run_live_async

__all__ = [
    "MAX_PAYLOAD",
    "Bundle",
    "Controller",
    "ControllerStopped",
    "Delivery",
    "Event",
    "Group",
    "Health",
    "Host",
    "Keys",
    "Limits",
    "LiveResult",
    "LocalHost",
    "Member",
    "Missed",
    "Replayed",
    "load_bundle",
    "make_group",
    "prune_runs",
    "run_live",
    "run_live_async",
]
