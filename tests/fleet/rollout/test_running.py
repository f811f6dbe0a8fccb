"""Groups that run from a rollout's folders, as real processes under the unit's own command."""
# ruff: noqa: F811

import json
import random
import shutil
import signal
import subprocess
import tarfile
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from subprocess import PIPE
from threading import Event

import pytest

from rbfoundry.controller.events import Delivery, Replayed
from testbed.networks.bundles import SPOKES
from testbed.record_controllers import FIXTURES
from testbed.rollout import PATH, Device, all_to_all, exchange, fleet, settle, started
from tests.controller.certificates.commands import run
from tests.fleet.devices import (
    ports,  # noqa: F401
    stack,  # noqa: F401
)
from tests.fleet.rollouts import inventory, roll  # noqa: F401


def listed(ports, kind="1 liar", group="West"):
    """`ports` has one for each controller's name."""
    return [f'{group},{name},"{kind}",400,127.0.0.1:{port}' for name, port in ports.items()]


def named(names, ports):
    return dict(zip(names, ports, strict=False))


def test_groups_start_from_their_folders_and_deliver(tmp_path, ports):
    lines = listed(named("abcd", ports), "1 crash", "North") + listed(named("efgh", ports[4:]))
    first = fleet(inventory(tmp_path, lines), tmp_path, "--workers", "2")
    assert [change["state"] for change in first] == ["new", "new"]
    for change in first:
        assert exchange(change["folder"], tmp_path) == 16
    again = fleet(inventory(tmp_path, lines), tmp_path, "--workers", "2")
    assert [change["state"] for change in again] == ["unchanged", "unchanged"]


def test_the_start_script_runs_by_hand_on_pipes(tmp_path, roll, stack, ports):
    roll(listed(named("ab", ports), "1 crash"))
    nodes = [
        stack.enter_context(
            subprocess.Popen(
                [home / "start", "--first-start", "--one-writer"],
                env={"PATH": PATH},
                stdin=PIPE,
                stdout=PIPE,
                text=True,
            )
        )
        for home in sorted((tmp_path / "out/west/epoch-1").iterdir())
    ]
    for node in nodes:
        stack.callback(node.kill)
    print("hello", file=nodes[0].stdin, flush=True)
    event = next(event for event in map(json.loads, nodes[1].stdout) if "text" in event)
    assert (event["event"], event["origin"], event["text"]) == ("delivery", "a", "hello")


def test_one_reload_lets_a_controller_join_leave_or_change_its_key(tmp_path, roll, stack, ports):
    def change(names, number, **orders):
        assert roll(listed(named(names, ports)), "bracha", **orders)["West"][:2] == (
            "changed",
            f"epoch-{number}",
        )
        devices[0].install(tmp_path / f"out/west/epoch-{number}/a").reload()

    roll(listed(named("abcd", ports)), "bracha")
    devices = started(stack, tmp_path / "out/west/epoch-1", tmp_path)
    assert all_to_all(devices, b"before") == 16
    change("abcde", 2)
    devices.append(Device(stack, tmp_path / "out/west/epoch-2/e", tmp_path / "e").start("--first-start"))
    settle(devices, 2)
    assert all_to_all(devices, b"with e") == 25
    assert sum(event.payload == b"before" for event in devices[4].read_until(lambda got: len(got) == 9)) == 4

    change("abcde", 3, new_keys=[("West", "e")])
    assert devices[4].process.wait() == 3
    devices[4].install(tmp_path / "out/west/epoch-3/e").start()
    settle(devices, 3)
    assert all_to_all(devices, b"with a new key") == 25

    change("abcd", 4)
    assert devices.pop().process.wait() == 3
    settle(devices, 4)
    change("abcd", 5, close=["West"])
    settle(devices, 5)
    devices[1].stop()
    devices[1].start()  # with the files of the first epoch
    settle(devices, 5)
    assert all_to_all(devices, b"closed") == 16


def test_two_writers_mix_nothing_and_a_reader_that_comes_back_misses_nothing(tmp_path, roll, stack, ports):
    roll(listed(named("abcd", ports)), "bracha")
    a, b, *_ = devices = started(stack, tmp_path / "out/west/epoch-1", tmp_path)
    a.client.send(b"first")
    (first,) = b.read_until(len)
    settings = [b"setting %d " % number * 20_000 for number in range(20)]
    alarms = [b"ALARM %d" % number for number in range(250)]
    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(list, map(a.client.send, payloads)) for payloads in (settings, alarms)]
        events = b.read_until(lambda got: len(got) == 100, first.position)
        b.reload()
        for writer in writers:
            writer.result()
    b.stop(signal.SIGKILL)
    b.start()
    settle(devices)
    events += b.read_until(lambda got: len(got) == 170, events[-1].position)
    assert all(isinstance(event, Delivery) for event in events)
    for payloads in settings, alarms:
        assert [event.payload for event in events if event.payload[0] == payloads[0][0]] == payloads


def test_a_group_that_is_started_anew_refuses_a_data_folder_of_the_old_one(
    tmp_path, roll, stack, ports, capfd
):
    lines = listed(named("abcd", ports))
    roll(lines, "bracha")
    devices = started(stack, tmp_path / "out/west/epoch-1", tmp_path)
    all_to_all(devices, b"old")
    assert [device.stop() for device in devices] == [0] * 4
    shutil.rmtree(tmp_path / "out/west")
    roll(lines, "bracha")
    roll(lines, "bracha", renew=["West"])
    assert devices[3].install(tmp_path / "out/west/epoch-2/d").start().process.wait() == 2
    assert "another" in capfd.readouterr().err


@pytest.mark.parametrize("release", ["0.3.0", "0.5.0"])
def test_a_group_goes_on_from_an_earlier_releases_data_folders(tmp_path, roll, stack, ports, release):
    with tarfile.open(FIXTURES / f"{release}.tar.xz") as archive:
        archive.extractall(tmp_path / "old", filter="data")
    saved = {
        name: events[-1] for name, events in json.loads((tmp_path / "old/events.json").read_text()).items()
    }
    for name in "abcd":  # as if that release had rolled the group out
        (home := tmp_path / "out/group/epoch-2" / name).mkdir(parents=True)
        shutil.copy(tmp_path / "old/now/group.json", home)
        shutil.copy(tmp_path / "old/bracha.bundle", home / "protocol.bundle")
    folders = (f"{name}={tmp_path}/old/{name}" for name in "abcd")
    run("archive", tmp_path / "out/group/history.archive", home / "group.json", *folders)
    roll(listed(named("abcd", ports), group="group"), "bracha", key="old/foundry.key", upgrade=True)
    devices = [Device(stack, tmp_path / "out/group/epoch-3" / name, tmp_path / name) for name in "abcd"]
    for device in devices:
        shutil.copytree(tmp_path / "old" / device.name, device.state / "data")
    settle([device.start() for device in devices])
    last = devices[1].client.send(b"new")
    for device in devices:
        *old, new = device.read_until(
            lambda got: got and is_event(got[-1], last), saved[device.name]["position"]
        )
        replayed = [event for event in old if isinstance(event, Replayed)]
        assert sorted(event.payload[:5] for event in replayed if b"unconfirmed" in event.payload) == [
            b"ALARM",
            b"large",
            b"uncon",
        ]
        assert [isinstance(event, Delivery) for event in (*old, new)] == [False] * len(old) + [True]
        assert all(event.version < new.version for event in replayed)


def is_event(event, id):
    return getattr(event, "id", None) == id


KINDS = {"1 crash": (2, "ring"), "2 crashes": (3, "ring"), "1 liar": (4, "bracha")}
KINDS |= {"2 crashes, uniform": (5, "majority-ack"), "3 crashes": (4, "ring"), "2 liars": (7, "bracha")}


@pytest.mark.parametrize("seed", [0, 1])
def test_a_busy_group_follows_random_changes(tmp_path, roll, stack, ports, seed):
    """Controller c0 stays and broadcasts throughout. Some runs are cut short before they report."""
    rng, free, names = random.Random(seed), list(ports), (f"c{number}" for number in count())
    members, kind = {next(names): free.pop() for _ in range(5)}, "2 crashes"
    roll(listed(members, kind), "ring")
    devices = {one.name: one for one in started(stack, tmp_path / "out/west/epoch-1", tmp_path)}
    sent, done, origin = [], Event(), devices["c0"].client

    def broadcast():
        while not done.wait(0.01):
            sent.append(origin.send(b"alarm"))

    busy = stack.enter_context(ThreadPoolExecutor()).submit(broadcast)
    stack.callback(done.set)
    for _ in range(4):
        wanted, new_kind = _changed(rng, members, kind, names, free)
        orders = {"renew": ["West"]} if (wanted, new_kind) == (members, kind) else {}
        if rng.random() < 0.3:
            roll(listed(wanted, new_kind), KINDS[new_kind][1], is_reported=False, **orders)
        state, epoch, _ = roll(listed(wanted, new_kind), KINDS[new_kind][1], **orders)["West"]
        if state == "blocked":
            continue
        for name in [name for name in members if wanted.get(name) != members[name]]:
            devices[name].stop()
        for name in rng.sample(sorted(wanted), len(wanted)):
            home = tmp_path / "out/west" / epoch / name
            if name not in members:
                devices[name] = Device(stack, home, tmp_path / name).start("--first-start")
            elif wanted[name] != members[name]:
                devices[name].install(home).start()
            else:
                devices[name].install(home).reload()
        members, kind = wanted, new_kind
        settle([devices[name] for name in members], int(epoch[6:]))
    done.set()
    busy.result()
    assert len(list(tmp_path.glob("out/west/epoch-*"))) > 2
    for name in members:
        assert [event.id for event in devices[name].read_until(lambda got: len(got) == len(sent))] == sent


def _changed(rng, members, kind, names, free):
    wanted = dict(members)
    for what in rng.choices(["add", "remove", "move", "swap", "kind", "replace"], k=rng.choice([1, 2])):
        one, other = rng.sample(sorted(wanted)[1:], 2)
        if what in ("remove", "replace") and len(wanted) > 3:
            del wanted[one]
        if what in ("add", "replace", "move"):
            wanted[one if what == "move" else next(names)] = free.pop()
        elif what == "swap":
            wanted[one], wanted[other] = wanted[other], wanted[one]
        elif what == "kind":
            kind = rng.choice(list(KINDS))
    return wanted, kind if len(wanted) >= KINDS[kind][0] else "1 crash"


def test_a_running_group_gets_plans_that_a_cluster_has_found_and_keeps_them(tmp_path, stack, ports):
    (tmp_path / "spokes.toml").write_text(SPOKES)

    def roll_out(network):
        rows = [
            f"West,{name},1 liar,400,127.0.0.1:{port},{network}"
            for name, port in named("abcdef", ports).items()
        ]
        (tmp_path / "fleet.csv").write_text(
            "\n".join(["Group,Controller,Kind,Budget,IP address,Network file", *rows])
        )
        return fleet(tmp_path / "fleet.csv", tmp_path, "--workers", "2", *["--time", "1"] * (not network))[0]

    devices, change = started(stack, roll_out("")["folder"], tmp_path / "roots"), roll_out("spokes.toml")
    devices[0].install(tmp_path / change["folder"] / "a").reload()
    settle(devices, epoch=2)
    all_to_all(devices, b"by the plans")
    assert roll_out("spokes.toml")["state"] == "unchanged"
