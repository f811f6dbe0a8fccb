"""Controllers that answer `fleet status`: real ones on free ports, and written-out answers."""

import shutil
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from rbfoundry.controller.queries import Report
from rbfoundry.fleet.status.assessment import assess
from rbfoundry.fleet.status.overview import fleet_status
from rbfoundry.fleet.status.query import Answer
from rbfoundry.fleet.status.survey import Survey
from testbed.ports import reserved_ports
from testbed.rollout import PATIENCE, started
from tests.fleet.desk import HEADER


def answer(operator, name, down=(), epoch=None, **fields):
    latest = operator.chain.latest
    states = {one: "unreachable" if one in down else "up" for one in latest.names}
    report = Report(epoch := epoch or latest.number, epoch, states, [])
    return Answer(key=operator.keys(name).public, newest=epoch, report=report)._replace(**fields)


def judged(operator, down=(), rollout=None, **special):
    survey = Survey(rollout or operator.group)
    for name in operator.chain.latest.names:
        usual = Answer("is silent") if name in down else answer(operator, name, down)
        survey.take(name, special.get(name, usual))
    return assess(survey)


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def ports(stack):
    return stack.enter_context(reserved_ports(24))


@pytest.fixture
def rolled(desk, ports):
    rows = [f"West,{name},1 crash,30,127.0.0.1:{port}," for name, port in zip("abc", ports, strict=False)]
    Path("fleet.csv").write_text("\n".join([HEADER, *rows]))
    desk.roll()
    return desk


@pytest.fixture
def devices(rolled, stack, tmp_path):
    return started(stack, Path("out/west/epoch-1").absolute(), tmp_path)


def shows(verdict, *problems, rollout="out"):
    deadline = time.monotonic() + PATIENCE
    while ((group := fleet_status(rollout).groups[0]).verdict, *group.problems) != (verdict, *problems):
        assert time.monotonic() < deadline, group
        time.sleep(0.1)


def install(devices, epoch):
    for device in devices:
        device.install(Path(f"out/west/epoch-{epoch}/{device.name}")).reload()


def change_and_restore(rolled, devices, *options):
    """The controllers take epoch 2, and the folder goes back to epoch 1."""
    shutil.copytree("out", "backup")
    rolled.change(*options)
    install(devices, 2)
    shows("ok")
    shutil.rmtree("out")
    shutil.move("backup", "out")
