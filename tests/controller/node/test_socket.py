"""A node's Unix socket, with its client, its commands and the metrics. No client can harm another."""

import asyncio
import json
import signal
import socket
import stat
import subprocess
import sys
import time
import urllib.error
import urllib.request
from asyncio import to_thread
from contextlib import ExitStack
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st
from prometheus_client.parser import text_string_to_metric_families

from rbfoundry.controller.events import Delivery, Expired, Missed, Replayed
from rbfoundry.controller.node import messages
from rbfoundry.controller.node.client import NodeClient
from rbfoundry.controller.node.listener import MAX_CLIENTS, Listener
from rbfoundry.controller.node.messages import Accepted, Confirmed, prefixed
from rbfoundry.core.errors import InputError
from testbed.ports import reserved_ports
from tests.controller.node.sockets import replies, take
from tests.controller.runtime.pair import Pair, connect, ended, events, read_until, texts
from tests.controller.runtime.rig import numbered, until


async def run(*arguments, **options):
    command = [sys.executable, "-m", "rbfoundry", *arguments]
    return await to_thread(subprocess.run, command, capture_output=True, **options)


async def test_each_client_follows_from_its_own_position_also_across_a_restart(tmp_path):
    async with Pair(tmp_path) as pair:
        node = await pair.serve("--first-start")
        sent = [
            await to_thread(pair.client.send, payload, confirm=True) for payload in (b"one", b"\xff", b"")
        ]
        assert [event.id for event in pair.events.values()] == sent
        everything = await take(following := pair.client.follow(0), 3)
        assert [(type(event), event.id) for event in everything] == [(Delivery, each) for each in sent]
        assert [event.payload for event in everything] == [b"one", b"\xff", b""]
        node.kill()
        with pytest.raises(ConnectionError, match="stopped"):
            await take(following, 1)
        await pair.serve()
        resumed, newcomer = pair.client.follow(everything[1].position), pair.client.follow()
        assert [type(event) for event in await take(newcomer, 3)] == [Replayed] * 3
        await pair.send([b"new"])
        assert [
            (type(event), event.payload) for event in await take(resumed, 2) + await take(newcomer, 1)
        ] == [
            (Delivery, b""),
            (Delivery, b"new"),
            (Delivery, b"new"),
        ]
        with pytest.raises(InputError, match="position is 123456789"):
            await take(pair.client.follow(123456789), 1)


async def test_a_newcomer_changes_nothing_for_a_client_with_a_position(tmp_path):
    async with Pair(tmp_path) as pair:
        node = await pair.serve("--first-start")
        await pair.send([b"seen", b"unread"])
        [seen] = await take(pair.client.follow(0), 1)
        node.kill()
        await ended(node)
        await pair.a.broadcast(b"while it was down")
        await pair.serve()
        assert [type(event) for event in await take(pair.client.follow(), 3)] == [Replayed] * 3
        assert [type(event) for event in await take(pair.client.follow(seen.position), 2)] == [Delivery] * 2


async def test_writers_of_long_and_short_payloads_are_never_mixed(tmp_path):
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start")
        settings, alarms = numbered(20, "setting", 200_000), numbered(250)
        both = (to_thread(list, pair.client.send_all(each, confirm=True)) for each in (settings, alarms))
        for sent, answers in zip((settings, alarms), await asyncio.gather(*both), strict=True):
            accepted = [answer for answer in answers if isinstance(answer, Accepted)]
            assert [answer.line for answer in accepted] == list(range(1, len(sent) + 1))
            assert [answer.id for answer in accepted] == [pair.events[payload].id for payload in sent]
            assert sum(isinstance(answer, Confirmed) for answer in answers) == len(sent)
            assert [payload for payload in pair.got if payload[:5] == sent[0][:5]] == sent
        assert len(pair.got) == 270


async def test_a_torn_message_is_dropped_and_joins_no_other(tmp_path):
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start")
        message = prefixed(b'{"request":"send","text":"limit=4021"}')
        for end in 2, 4, 20, -1:
            with connect(pair, {"request": "send", "text": f"whole {end}"}) as connection:
                connection.sendall(message[:end])
        await until(lambda: len(pair.got) == 4)
        await to_thread(pair.client.send, b"ALARM", confirm=True)
        assert sorted(pair.got) == [b"ALARM", b"whole -1", b"whole 2", b"whole 20", b"whole 4"]


async def test_a_bad_request_is_named_and_ends_only_its_own_connection(tmp_path):
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start")
        for data, cause in [
            (b"ALARM\n", "first four bytes"),
            (prefixed(b"\xff"), "expected a request"),
            (prefixed(b'{"request":"sing"}'), "sing"),
            (prefixed(b'{"request":"send"}'), "either"),
            (prefixed(b'{"request":"send","text":"a","expires":5}'), "unknown field `expires`"),
            (prefixed(b'{"request":"send","text":"\\ud800"}'), "expected a request"),
            (prefixed(b'{"request":"follow","after":-1}'), "after"),
            (prefixed(b'{"request":"follow","after":%d}' % 10**30), "10000000"),
            (prefixed(b"[" * 100_000), "expected a request"),
        ]:
            (connection := connect(pair)).sendall(data)
            [reply] = await to_thread(list, replies(connection))
            assert (reply["event"], cause in reply["error"]) == ("error", True), reply
        bad = {"text": "x" * (1 << 20) + "x"}, {"text": "a", "expires_in": -1}, {"text": "fine"}
        (connection := connect(pair, *({"request": "send", **each} for each in bad))).shutdown(socket.SHUT_WR)
        answers = await to_thread(list, replies(connection))
        assert [(each["event"], each["line"]) for each in answers] == [
            ("refused", 1),
            ("refused", 2),
            ("accepted", 3),
        ]
        await until(lambda: pair.got == [b"fine"])


async def test_a_client_that_reads_nothing_holds_up_nobody_and_loses_nothing(tmp_path):
    async with Pair(tmp_path) as pair:
        node, sent = await pair.serve("--first-start"), numbered(60, size=100_000)
        slow, stalled = (connect(pair, {"request": "follow", "after": 0}) for _ in range(2))
        await pair.send(sent)
        await to_thread(pair.client.send, b"ALARM", confirm=True)
        assert [event.payload for event in await take(pair.client.follow(0), 61)] == [*sent, b"ALARM"]
        assert [event["text"].encode() for event in await take(replies(slow), 61)] == [*sent, b"ALARM"]
        node.terminate()
        assert await ended(node) == 0
        assert not pair.socket.exists()
        stalled.close()


async def test_an_urgent_broadcast_passes_any_amount_of_ordinary_ones(tmp_path):
    async with Pair(tmp_path) as pair:
        node = await pair.serve("--first-start")
        await to_thread(pair.client.send, b"first", confirm=True)
        pair.cut()
        files = pair.client.send_all([bytes(1 << 20)] * 100)
        await take(files, 7)
        await to_thread(pair.client.send, b"ALARM", urgent=True)
        requests = {"text": "waits"}, {"text": "ALARM", "urgent": True}
        both = replies(connect(pair, *({"request": "send", **each} for each in requests)))
        assert [(reply["event"], reply["line"]) for reply in await take(both, 1)] == [("accepted", 2)]
        node.terminate()
        assert await to_thread(list, both) == [], "the ordinary one is held to the window"
        with pytest.raises(ConnectionError):
            await to_thread(list, files)
        assert await ended(node) == 0


async def test_an_event_that_expires_while_it_waits_for_its_reader_comes_as_expired(tmp_path):
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start", "--expire", "PULSE=0.5")
        await pair.send([b"first"])
        await take(following := pair.client.follow(0), 1)
        await to_thread(pair.client.send, b"PULSE", expires_in=1000)
        await to_thread(pair.client.send, b"close", expires_in=0.5, confirm=True)
        await until(lambda: b"close" in pair.events and time.time() > pair.events[b"close"].expires)
        assert [type(event) for event in await take(following, 2)] == [Expired] * 2
        raw = await take(replies(connect(pair, {"request": "follow"})), 3)
        assert [reply["event"] for reply in raw] == ["replayed", "expired", "expired"]


async def test_clients_that_have_gone_make_room_and_one_too_many_is_told_so(tmp_path):
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start")
        with ExitStack() as clients:
            for _ in range(MAX_CLIENTS):
                connection = clients.enter_context(
                    connect(pair, {"request": "follow"}, {"request": "health"})
                )
                assert connection.recv(4)
            with pytest.raises(ConnectionError, match="clients already"):
                pair.client.health()
        assert pair.client.health().member == "b"


async def test_the_socket_is_for_its_user_and_group_and_replaces_only_a_dead_one(tmp_path):
    async with Pair(tmp_path) as pair:
        (tmp_path / "file").write_text("precious")
        for path, cause in (
            ("file", b"not a socket"),
            ("x" * 200, b"too long"),
            ("none/socket", b"No such file"),
        ):
            node = pair.spawn("--first-start", "--socket", path, stderr=subprocess.PIPE)
            assert (await ended(node), cause in node.stderr.read()) == (2, True)
        await pair.serve("--first-start", umask=0)
        assert stat.S_IMODE(pair.socket.stat().st_mode) == 0o660
        second = pair.spawn("--socket", pair.socket, stderr=subprocess.PIPE)
        assert (await ended(second), b"another program" in second.stderr.read()) == (2, True)
        assert (pair.client.health().member, (tmp_path / "file").read_text()) == ("b", "precious")


async def test_the_commands_send_receive_and_show_health(tmp_path):
    async with Pair(tmp_path) as pair:
        nobody = await run("send", pair.socket, "lost")
        assert (nobody.returncode, b"cannot reach a node" in nobody.stderr) == (1, True)
        node = await pair.serve("--first-start")
        command = [sys.executable, "-m", "rbfoundry", "receive", pair.socket, "--after", "0"]
        pair.processes.append(receiving := subprocess.Popen(command, stdout=subprocess.PIPE))
        sent = await run("send", pair.socket, "one", "two", "--confirm", "--urgent", "--expire", "1000")
        assert sorted(event["event"] for event in events(sent.stdout)) == ["accepted"] * 2 + ["confirmed"] * 2
        torn = await run("send", pair.socket, "--base64", input=b"dGhyZWU=\r\nZm91")
        assert (sent.returncode, torn.returncode, b"inside a line" in torn.stderr) == (0, 2, True)
        await read_until(receiving.stdout.fileno(), data := bytearray(), lambda: len(texts(data)) == 3)
        assert [event["text"] for event in events(data)] == ["one", "two", "three"]
        health = await run("health", pair.socket)
        assert (health.returncode, health.stdout.split()[-4:]) == (0, [b"b", b"up", b"a", b"up"])
        pair.cut()
        silent = await run("send", pair.socket, "alone", "--confirm", "--timeout", "0.5")
        assert (silent.returncode, b"no answer came for 0.5 seconds" in silent.stderr) == (1, True)
        health = await run("health", pair.socket, "--json")
        assert (health.returncode, json.loads(health.stdout)["members"]["a"]) == (1, "unreachable")
        node.terminate()
        assert await ended(receiving) == 1


async def test_metrics_show_health_and_each_links_traffic(tmp_path):
    async with Pair(tmp_path) as pair:
        with reserved_ports(1) as [port]:
            options = "--first-start", "--metrics", f"127.0.0.1:{port}"
            assert await ended(pair.spawn(*options)) == 2
            (tmp_path / "token").write_text(f"{'secret' * 3}\r\n", encoding="utf-8-sig")
            await pair.serve(*options, "--metrics-token", "token")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def scrape(path="metrics", token="secret" * 3):
            headers = {"Authorization": f"Bearer {token}"} if token else {}
            with opener.open(
                urllib.request.Request(f"http://127.0.0.1:{port}/{path}", None, headers)
            ) as answer:
                families = text_string_to_metric_families(answer.read().decode())
            samples = (sample for family in families for sample in family.samples)
            return {
                (each.name.removeprefix("rbfoundry_node_"), *each.labels.values()): each.value
                for each in samples
            }

        await pair.send([bytes(50_000)])
        pair.cut()
        await until(lambda: scrape().get(("member", "a", "unreachable")))
        figures = scrape()
        assert (figures["faults_left",], figures["epoch",]) == (-1, 1)
        assert (
            figures["link_bytes_total", "received", "a"] > 50_000 > figures["link_bytes_total", "sent", "a"]
        )
        assert (
            0
            < figures["link_frames_total", "sent", "a"]
            <= pair.a.links.traffic()["b"]["frames_received"] + 9
        )
        with pytest.raises(urllib.error.HTTPError, match="404"):
            scrape("other")
        for token in None, "secret" * 2:
            with pytest.raises(urllib.error.HTTPError, match="401"):
                scrape(token=token)


def test_an_expiry_that_json_cannot_carry_is_refused_by_the_client(tmp_path):
    with socket.create_server(str(tmp_path / "s"), family=socket.AF_UNIX), pytest.raises(InputError):
        NodeClient(tmp_path / "s").send(b"pulse", expires_in=float("nan"))


@given(
    st.binary(), st.sampled_from([Delivery, Replayed, Expired]), st.booleans(), st.none() | st.floats(0, 1e10)
)
def test_an_event_is_the_same_after_json(payload, kind, binary, expires):
    for event in (
        kind(1 << 50, "a", "id", payload, version="v1", time=1.5, expires=expires),
        Missed(1, None, 7),
    ):
        assert messages.decode_reply(messages.encode_event(event, binary=binary)) == event
        assert msgspec.json.decode(messages.encode_event(event))["event"] == type(event).__name__.lower()


async def test_a_request_that_waits_for_a_paused_node_keeps_its_time(tmp_path):
    async with Pair(tmp_path) as pair:
        node = await pair.serve("--first-start", "--expire", "PULSE=0.2")
        node.send_signal(signal.SIGSTOP)
        impatient = NodeClient(pair.socket, timeout=0.3)
        with pytest.raises(TimeoutError):
            impatient.send(b"close", expires_in=0.2)
        with pytest.raises(TimeoutError):
            list(impatient.send_all([b"PULSE"]))
        resumed = time.time()
        node.send_signal(signal.SIGCONT)
        await until(lambda: len(pair.got) == 2)
        assert [(type(event), event.time < resumed) for event in pair.events.values()] == [
            (Expired, True)
        ] * 2
        with connect(pair, {"request": "send", "text": "from the future", "time": 1e12}):
            await until(lambda: len(pair.got) == 3)
        assert resumed < pair.events[b"from the future"].time < time.time()


async def test_a_stop_is_clean_while_a_client_has_yet_to_take_its_last_replies(tmp_path):
    async with Pair(tmp_path) as pair:
        node = await pair.serve("--first-start")
        with connect(
            pair, *[{"request": "health"}] * 5000, {"request": "send", "text": "last"}
        ) as connection:
            connection.shutdown(socket.SHUT_WR)
            await until(lambda: pair.got)
            node.terminate()
            assert await ended(node) == 0


async def test_a_client_may_hang_up_while_the_node_parts_from_it():
    listener = Listener(Mock(), Mock())
    client = AsyncMock(serve=listener.part)
    serving = listener._clients[client] = asyncio.create_task(listener._serve(client))
    await asyncio.wait([serving])
    assert serving.exception() is None
