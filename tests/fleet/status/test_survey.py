"""The status query, against real controllers and against stand-ins that lie."""

import asyncio
import socket
import time
from contextlib import asynccontextmanager
from functools import partial
from itertools import pairwise
from types import SimpleNamespace

import msgspec
import pytest

from rbfoundry.controller.certificates.closing import Drained
from rbfoundry.controller.channel import Channel, Owner
from rbfoundry.controller.events import Replayed
from rbfoundry.controller.group import Group, Keys
from rbfoundry.controller.queries import MONITOR, Queries
from rbfoundry.fleet.status.assessment import assess
from rbfoundry.fleet.status.objections import hear
from rbfoundry.fleet.status.overview import FleetStatus, as_page
from rbfoundry.fleet.status.survey import survey_all
from testbed.certificates import Operator
from testbed.ports import reserved_ports
from testbed.stand_ins import StandIn
from tests.controller.runtime.rig import PATIENCE_SECONDS, Rig, until

KEY = Keys.generate("monitor")


class Monitored(Rig):
    def new_epoch(self, protocol, names, monitor=KEY.public, **options):
        super().new_epoch(protocol, names, monitor=monitor, **options)


async def status_of(group, key=KEY, seconds=PATIENCE_SECONDS):
    [survey] = await asyncio.to_thread(survey_all, [group], key, seconds)
    return assess(survey)


async def test_only_the_key_that_the_latest_certificate_names_gets_an_answer(tmp_path):
    async with Monitored(tmp_path) as rig:
        assert (await status_of(rig.operator.group)).epoch == 1
        for key in (successor := Keys.generate("monitor")), rig.operator.keys("a"):
            assert (await status_of(rig.operator.group, key)).verdict == "no answer"
        rig.new_epoch("bracha", "abcd", successor.public)
        for name, node in rig.nodes.items():
            await node.reconfigure(*rig.files(name))
        assert (await status_of(rig.operator.group)).verdict == "no answer"
        assert (await status_of(rig.operator.group, successor)).verdict != "no answer"


async def test_a_member_that_cannot_vote_yet_is_a_fault_and_names_the_peer_that_it_waits_for(tmp_path):
    async with Monitored(tmp_path, names="abcdefg", fault="byzantine:2") as rig:
        await rig.nodes["a"].confirmed(await rig.nodes["a"].broadcast(b"alarm"))
        for name in "ag":
            await rig.stop(name)
        rig.sockets.pop("g").close()
        rig.lose_disk("a")
        await rig.start("a", resume=False)
        await until(lambda: rig.payloads("a", kind=Replayed))
        status = await status_of(rig.operator.group)
        assert (status.verdict, status.margin, status.members[0].up) == ("no margin", 0, False)
        assert any(text.startswith("a ") and text.endswith("peers answer: g") for text in status.problems)
        rig.nodes["a"].attest()
        await until(lambda: all(node.health().members["a"] == "up" for node in rig.nodes.values()))
        assert (await status_of(rig.operator.group)).margin == 1


async def test_the_key_can_change_nothing(tmp_path):
    class Pushing(Owner):
        def certificates_for(self, key, after):
            return [rig.operator.chain.latest.to_bytes()]

        def admits(self, channel):
            return True

        def on_open(self, channel):
            channel.send(b"\x90")

    async with Monitored(tmp_path) as rig:
        rig.new_epoch("bracha", "abcd")
        caller, node = Pushing(KEY, rig.operator.chain.latest.group), rig.nodes["a"]
        caller.name, channel = MONITOR, Channel(caller, "a")
        await asyncio.get_running_loop().create_connection(lambda: channel, *rig.sockets["a"].getsockname())
        await channel.closed.wait()
        assert channel.frames_sent == 4
        assert (node.machine.chain.latest.number, KEY.public in node.links.channels) == (1, False)
        await node.confirmed(await node.broadcast(b"alarm"))


def channel(host, key=KEY.public):
    transport = SimpleNamespace(get_extra_info=lambda _: (host, 1), close=lambda: None)
    return SimpleNamespace(transport=transport, send=lambda frame: None, peer_key=key)


def test_a_flood_gets_a_bounded_number_of_handshakes_and_none_of_the_monitors(monkeypatch):
    monkeypatch.setattr(time, "monotonic", lambda: 1000 + step / 1000)
    queries, served = Queries(), 0
    queries.answer(channel("monitor"), None)
    for step in range(10_000):
        served += queries.has_room(channel(f"stranger {step}"))
        assert step % 100 or queries.has_room(channel("monitor"))
    assert 200 <= served <= 240


@pytest.mark.parametrize("hosts", [1, 100])
@pytest.mark.parametrize("is_revoked", [False, True])
def test_a_thief_of_the_key_cannot_lock_the_monitor_out(monkeypatch, hosts, is_revoked):
    monkeypatch.setattr(time, "monotonic", lambda: 1000 + step / 1000)
    queries, served = Queries(), 0
    monitor = channel("monitor", b"successor" if is_revoked else KEY.public)
    thieves = [channel(f"thief {number}") for number in range(hosts)]
    for caller in [*thieves, monitor] if is_revoked else [monitor, *thieves]:
        queries.answer(caller, None)
    for step in range(10_000):
        served += queries.has_room(thieves[step % hosts])
        assert step % 100 or queries.has_room(monitor)
    assert served <= 240 * (1 if is_revoked else 16)


@asynccontextmanager
async def lone_stand_in(epochs=1):
    with socket.create_server(("127.0.0.1", 0)) as listening:
        operator, addresses = Operator(), {"a": f"127.0.0.1:{listening.getsockname()[1]}"}
        for _ in range(epochs):
            operator.certify("a", ["crash:0"], addresses=addresses, monitor=KEY.public)
        stand_in = StandIn(operator.group, operator.keys("a"))
        async with await stand_in.serve(listening):
            yield operator, stand_in


async def test_a_controller_that_is_many_epochs_ahead_shows_them_all():
    async with lone_stand_in(100) as (operator, _):
        first = Group.of([operator.chain.first])
        status = await status_of(first)
        assert (status.verdict, status.epoch, status.margin) == ("rollout stale", 100, 0)
        assert "a has epoch 100" in (await asyncio.to_thread(hear, [first], KEY))["group"].stale


async def test_a_key_that_no_certificate_names_sees_none_and_is_still_kept_from_a_split():
    async with lone_stand_in(2) as (operator, _):
        first, second = operator.chain
        rival = msgspec.structs.replace(second, monitor=Keys.generate("other").public).signed(operator.key)
        for chain, problem in ([first], "no certificate"), ([first, rival], "a different epoch"):
            heard = await asyncio.to_thread(hear, [Group.of(chain)], Keys.generate("lost"))
            assert problem in heard["group"].unheard
        assert not (await asyncio.to_thread(hear, [operator.group], Keys.generate("lost")))["group"].unheard


async def test_a_rival_that_is_many_epochs_behind_is_found():
    async with lone_stand_in(2) as (theirs, _):
        ours, addresses = Operator(), {"a": theirs.group.members[0].address}
        for monitor in KEY.public, *[None] * 9:
            ours.certify("a", ["crash:0"], addresses=addresses, monitor=monitor)
        assert (await status_of(ours.group)).verdict == "rollout stale"


async def test_controllers_that_have_yet_to_move_are_asked_where_they_are():
    async with lone_stand_in() as (operator, _):
        with reserved_ports(1) as [port]:
            operator.certify("a", ["crash:0"], addresses={"a": f"127.0.0.1:{port}"})
            status = await status_of(operator.group)
        assert (status.verdict, status.problems) == ("drift", ["epoch 2 has not been copied out"])


async def test_a_controller_that_never_speaks_is_given_up():
    with socket.create_server(("127.0.0.1", 0)) as listening:
        (operator := Operator()).certify(
            "a", ["crash:0"], addresses={"a": f"127.0.0.1:{listening.getsockname()[1]}"}
        )
        assert (await status_of(operator.group, seconds=0.1)).problems == ["a does not answer in time"]


@pytest.mark.parametrize(
    "lie",
    [
        {"epoch": 2},
        {"epoch": -1},
        {"epoch": "1"},
        {"members": {}},
        {"warnings": ["x" * 300]},
        {"warnings": ["x" * 20_000]},
    ],
)
async def test_a_senseless_report_counts_as_a_fault(lie):
    async with lone_stand_in() as (operator, stand_in):
        stand_in.report = msgspec.structs.replace(stand_in.report, **lie)
        assert (await status_of(operator.group)).verdict in ("no answer", "outside model")


async def test_a_controllers_text_stays_text_on_the_page():
    async with lone_stand_in() as (operator, stand_in):
        stand_in.report.warnings.append("<script>alert(1)</script>")
        page = as_page(FleetStatus(0, False, 1, 1, [await status_of(operator.group)]))
        assert "&lt;script&gt;" in page
        assert "<script" not in page


@pytest.mark.parametrize("sizes", [(17, 16, 16, 16, 16, 16), (22, 21, 20, 19, 18, 17, 16)])
async def test_a_survey_proves_the_last_closing_long_after_a_removal(tmp_path, sizes):
    rig, names, signatures = Monitored(tmp_path, "eager", "a", "crash:0"), "abcdefghijklmnopqrstuv", []
    rig.operator, rig.fault = Operator(), "crash:1"
    for before, size in pairwise((0, *sizes)):
        rig.new_epoch("eager", names[:size])
        signatures += (
            Drained.of(rig.operator.keys(name), rig.operator.chain.latest) for name in names[:before]
        )
    await rig.start("a", read=False)
    try:
        rig.nodes["a"].machine.changing.signed = {(one.key, one.number): one for one in signatures}
        for name in names[1 : sizes[0]]:
            rig.sockets[name].close()
        [survey] = await asyncio.to_thread(survey_all, [rig.operator.group], KEY, PATIENCE_SECONDS)
    finally:
        await rig.__aexit__()
    assert rig.operator.group.with_drained(survey.drained).closed_before == len(sizes)


async def test_a_key_that_was_replaced_learns_of_that_and_of_no_later_certificate(tmp_path):
    class Thief(Owner):
        def on_certificates(self, channel, certificates):
            seen.extend(certificates)

        def admits(self, channel):
            return True

        def on_frame(self, channel, frame):
            seen.append(frame)

    async with Monitored(tmp_path) as rig:
        await rig.stop("d")
        stolen, _ = rig.operator.keys("d"), rig.operator.replace_key("d")
        for gone in (stolen.public,), ():
            rig.new_epoch("bracha", "abcd", Keys.generate("monitor").public, gone=gone)
        await rig.nodes["a"].reconfigure(*rig.files("a"))
        for key, name in (stolen, "d"), (KEY, MONITOR):
            seen, thief = [], Thief(key, rig.operator.chain.first.group)
            thief.name = name
            _, channel = await asyncio.get_running_loop().create_connection(
                partial(Channel, thief, "a", 1 << 20), *rig.sockets["a"].getsockname()
            )
            await asyncio.wait_for(channel.closed.wait(), PATIENCE_SECONDS)
            assert seen == list(rig.operator.group.signed[:2])


async def test_a_group_that_was_changed_beside_a_dead_member_is_held_up_until_it_is_attested(tmp_path):
    async with Monitored(tmp_path, "eager", "abc", "crash:1") as rig:
        await rig.stop("c")
        rig.sockets["c"].close()
        assert (await status_of(rig.operator.group)).verdict == "no margin"
        addresses = {one.name: one.address for one in rig.operator.group.members}
        rig.operator.certify("abc", ["crash:1"], rig.bundle, addresses=addresses, monitor=KEY.public)
        for name, node in rig.nodes.items():
            await node.reconfigure(*rig.files(name))
        await until(lambda: all("sends only" in str(node.health().warnings) for node in rig.nodes.values()))
        assert (await status_of(rig.operator.group)).verdict == "held up"
        for node in rig.nodes.values():
            node.attest()
        await rig.nodes["a"].confirmed(await rig.nodes["a"].broadcast(b"setting"))
        await rig.nodes["b"].confirmed(await rig.nodes["b"].broadcast(b"setting"))
        assert (await status_of(rig.operator.group)).verdict == "no margin"
