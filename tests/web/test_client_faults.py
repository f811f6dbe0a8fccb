"""A client whose coordinators are frozen, restarting or foreign, on a clock that the test keeps."""

import filecmp
import json
import math
import ssl
from unittest.mock import Mock

import pytest
from click.testing import CliRunner

from rbfoundry import api
from rbfoundry.access import endpoints, recall
from rbfoundry.cli.main import cli
from rbfoundry.client import Client, remember, session
from rbfoundry.client.attempts import Failure, Reply
from rbfoundry.client.connections import Connections
from rbfoundry.core.errors import InputError
from rbfoundry.net.credentials import AUTHORITY_FILE, ensure_credentials
from rbfoundry.net.metrics import response
from rbfoundry.system import timeouts
from tests.web.staged import TOKEN, serving

BOTH = "127.0.0.1:1,127.0.0.1:2"  # Nothing is sent to them: `network` answers.
QUESTION = api.Question(7, ("crash:1",), 12)
ME = Reply(200, b'{"name": "ada"}', True)
REFUSED, SILENT = Failure("Connection refused", nobody_listens=True), Failure("timed out")


def request(state):
    asked = {"n": 7, "faults": ["crash:1"], "budget": 12}
    fields = {"id": "r", "engineer": "ada", "question": asked, "state": state, "submitted": 0}
    return Reply(200, json.dumps(fields).encode(), True)


def refusal(status):
    return Reply(status, b'{"error": "no"}', True)


@pytest.fixture
def network(monkeypatch):
    """`answer(port, call)` plays the coordinators. Silence takes all the time that it is allowed."""
    network = Mock(now=0.0, calls=[])

    def sleep(seconds):
        network.now += seconds

    def send(self, endpoint, call, grace):
        network.calls.append(call)
        if (reply := network.answer(endpoint.port, call)) is SILENT:
            sleep(call.wait + grace)
        return reply

    monkeypatch.setattr(session, "time", Mock(monotonic=lambda: network.now, sleep=sleep))
    monkeypatch.setattr(Connections, "send", send)
    return network


@pytest.mark.parametrize("patience", [7, 20, 45, 120])
def test_patience_is_not_overrun(network, patience):
    network.answer = lambda port, call: SILENT
    with pytest.raises(api.Unavailable):
        Client(BOTH, TOKEN, patience=patience).whoami()
    assert patience - 1 <= network.now <= patience + 1


def test_a_cluster_of_an_earlier_release_is_named(network):
    network.answer = lambda port, call: Reply(404, b'{"error": "GET /api/v1/atlas: Not Found"}', True)
    with pytest.raises(api.NotFound, match="runs an earlier release"):
        Client(BOTH, TOKEN).atlas()


def test_a_long_wait_is_made_of_calls_that_hide_no_silence(network):
    states = iter(["searching", "searching", "done"])
    network.answer = lambda port, call: request(next(states))
    assert Client("127.0.0.1:1", TOKEN).submit(QUESTION, "r", wait=3600).closed
    assert [(call.method, call.wait < 3) for call in network.calls] == [("PUT", True), *[("GET", True)] * 2]


@pytest.mark.parametrize(
    ("options", "has_login", "restart"), [({"patience": 60}, False, 50), ({}, True, 100), ({}, False, 5)]
)
def test_a_new_client_outlasts_a_restart(network, options, has_login, restart):
    if has_login:
        remember(BOTH, TOKEN)
    network.answer = lambda port, call: ME if network.now > restart else REFUSED
    assert Client(BOTH, TOKEN, **options).whoami().name == "ada"


@pytest.mark.parametrize(
    ("first", "error"),
    [(SILENT, api.Unavailable), (refusal(503), api.Unavailable), (REFUSED, api.Overloaded)],
)
def test_a_refusal_is_final_only_if_no_other_attempt_may_be_saved(network, first, error):
    network.answer = lambda port, call: first if port == 1 else refusal(429)
    with pytest.raises(error, match="mine may yet be saved" if error is api.Unavailable else "no"):
        Client(BOTH, TOKEN).submit(QUESTION, "mine")


def test_another_token_keeps_the_saved_coordinators(network, monkeypatch):
    remember(BOTH, "the saved one")
    monkeypatch.setenv("RBFOUNDRY_TOKEN", TOKEN)
    network.answer = lambda port, call: SILENT if port == 1 else ME
    assert Client("127.0.0.1:1").whoami().name == "ada"
    # The saved address may be that of an earlier cluster, whose refusal says nothing of this token.
    network.answer = lambda port, call: refusal(401) if port == 2 else ME if network.now > 9 else SILENT
    assert Client("127.0.0.1:1").whoami().name == "ada"


@pytest.mark.parametrize("is_acknowledged", [False, True])
@pytest.mark.parametrize("is_served", [False, True])
def test_ctrl_c_cancels_a_search_or_names_its_request(network, monkeypatch, is_acknowledged, is_served):
    def answer(port, call):
        if len(network.calls) == 1 + is_acknowledged:
            raise KeyboardInterrupt
        return request("searching") if is_served or len(network.calls) == 1 else refusal(503)

    network.answer = answer
    monkeypatch.setenv("RBFOUNDRY_TOKEN", TOKEN)
    done = CliRunner().invoke(cli, "search --cluster 127.0.0.1:1 --n 7 --fault crash:1 --budget 12")
    methods = [call.method for call in network.calls]
    assert (done.exit_code, methods[1], methods[-1]) == (130, "GET" if is_acknowledged else "PUT", "POST")
    name = network.calls[0].target.rpartition("/")[2]
    assert (f"rbfoundry cancel {name}" in done.output) != is_served


@pytest.fixture
def secure(service, tmp_path):
    """A coordinator at a name of its certificate, one at another, and their authority."""
    ensure_credentials(tmp_path / "set")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "set" / "coordinator.pem")
    with serving(service, tls) as named, serving(service, tls, "127.0.0.2") as unnamed:
        yield named, unnamed, str(tmp_path / "set" / AUTHORITY_FILE)


def login(*options):
    return CliRunner().invoke(cli, ["login", "--cluster", *options], input=TOKEN)


def test_an_untrusted_address_ends_no_call_but_fails_a_login(secure):
    named, unnamed, authority = secure
    with Client([unnamed, named], TOKEN, authority) as client:
        assert client.submit(QUESTION).question == QUESTION
    done = login(f"{named},{unnamed}", "--ca", authority)
    assert (done.exit_code, "another host name" in done.output) == (2, True)


def test_logging_in_again_keeps_the_authority_and_mends_a_damaged_login(secure, tmp_path):
    named, _, authority = secure
    assert [login(named, "--ca", authority).exit_code, login(named).exit_code] == [0, 0]
    assert filecmp.cmp(recall(endpoints(named)).ca_file, authority, shallow=False)
    for file in (tmp_path / "config").rglob("*.json"):
        file.write_text("")
    assert login(named, "--ca", authority).exit_code == 0


def test_a_login_leaves_no_address_with_the_earlier_token(network):
    network.answer = lambda port, call: ME
    remember(BOTH, "earlier")
    assert login("127.0.0.1:1").exit_code == 0
    assert recall(endpoints("127.0.0.1:2")).token == TOKEN
    assert login("127.0.0.1:1,127.0.0.1:3").exit_code == 0
    assert recall(endpoints("127.0.0.1:2")) is None


@pytest.mark.parametrize(
    ("call", "words"),
    [
        (lambda client: client.submit(QUESTION, ".."), "other than"),
        (lambda client: client.submit(QUESTION, ""), "expected 1 to 64"),
        (lambda client: client.requests(text="\udcff"), "UTF-8"),
        (lambda client: Client("a..localhost:9", TOKEN), "expected HOST:PORT"),
    ],
)
def test_bad_input_is_refused_unsent(network, call, words):
    network.answer = lambda port, call: request("done")
    with pytest.raises(InputError, match=words):
        call(Client(BOTH, TOKEN))
    assert not network.calls


@pytest.mark.parametrize("name", ["_north", ".x", "@home", "-1", "..."])
def test_an_id_may_start_with_any_of_its_characters(address, name):
    with Client(address, TOKEN) as client:
        assert client.request(client.submit(QUESTION, name).id).id == name


@pytest.mark.parametrize("host", ["a,b", "a:7400", "https://a", ""])
def test_a_certificate_is_made_only_for_what_can_be_a_host(tmp_path, host):
    done = CliRunner().invoke(cli, ["credentials", str(tmp_path / "set"), "--host", host])
    assert (done.exit_code, (tmp_path / "set").exists()) == (2, False)


def from_a_proxy(status, retry_after=None):
    return Reply(status, b"<html>Not now</html>", True, retry_after=retry_after)


CALLS = {
    "whoami": (),
    "submit": (QUESTION,),
    "request": ("r",),
    "follow": ("r",),
    "search": (QUESTION,),
    "batch": ([QUESTION],),
    "submit_batch": ([QUESTION],),
    "batch_page": ("b",),
    "answers": ("b",),
    "cancel_batch": ("b",),
    "requests": (),
    "atlas": (),
    "cancel": ("r",),
    "show": ("0" * 8,),
    "submit_check": (QUESTION,),
    "check": ("c",),
    "checks": (),
    "cancel_check": ("c",),
    "cancel_task": ("t",),
    "status": (),
    "alarms": (),
    "alarm": (1,),
    "start_audit": (),
    "audit": ("a",),
    "cancel_audit": ("a",),
    "withdraw": ("b", False),
    "metrics": (),
}
PASSING = [
    *map(from_a_proxy, (408, 421, 425, 429, 500, 502, 503, 504, 520)),
    refusal(429)._replace(retry_after=1),
]


def test_the_table_has_every_call_that_is_repeated():
    assert {name for name in vars(Client) if not name.startswith("_")} == {*CALLS, "ready"}


@pytest.mark.parametrize("passing", PASSING, ids=lambda reply: str(reply.status))
@pytest.mark.parametrize("name", CALLS)
def test_every_call_outlasts_a_proxys_passing_refusal(network, name, passing):
    network.answer = lambda port, call: passing if len(network.calls) < 3 else refusal(409)
    with pytest.raises(api.Conflict):
        list(getattr(Client("127.0.0.1:1", TOKEN), name)(*CALLS[name]))
    assert network.calls == network.calls[:1] * 3


def test_only_a_submit_can_find_the_cluster_full(network):
    network.answer = lambda port, call: refusal(429) if len(network.calls) < 3 else ME
    assert Client("127.0.0.1:1", TOKEN).whoami().name == "ada"


@pytest.mark.parametrize("status", [403, 404])
def test_a_proxy_that_has_lost_its_route_is_waited_for_but_a_wrong_address_is_not(network, status):
    client = Client("127.0.0.1:1", TOKEN)
    network.answer = lambda port, call: from_a_proxy(status) if len(network.calls) in (1, 3) else ME
    with pytest.raises(InputError, match="does not look like rbfoundry"):
        client.whoami()
    assert client.whoami() == client.whoami()


@pytest.mark.parametrize(("asked", "waited"), [(5, 5), (3600, 20)])
def test_a_proxy_is_left_alone_for_as_long_as_it_asks_and_patience_lasts(network, asked, waited):
    network.answer = lambda port, call: from_a_proxy(429, asked) if len(network.calls) == 1 else ME
    assert Client("127.0.0.1:1", TOKEN, patience=20).whoami().name == "ada"
    assert network.now == pytest.approx(waited)


def test_a_rate_limit_is_no_objection_to_a_token(network):
    network.answer = lambda port, call: from_a_proxy(429)
    assert [failure.is_foreign for failure in Client("127.0.0.1:1", TOKEN).objections().values()] == [False]


ASKED = "--n 7 --fault crash:1 --budget 12"
ENDINGS = [from_a_proxy(429), refusal(400), refusal(401), refusal(500), Reply(200, b"[]", True)]


def give_up(network, monkeypatch, command, first, later):
    """The command's result, and whether it named the work that its first call submitted."""
    network.answer = lambda port, call: first if len(network.calls) == 1 else later
    monkeypatch.setenv("RBFOUNDRY_TOKEN", TOKEN)
    done = CliRunner().invoke(cli, f"{command} --cluster 127.0.0.1:1")
    name = network.calls[0].target.rpartition("/")[2]
    return done, done.stderr.count(f"`rbfoundry cancel {name}`") == 1


@pytest.mark.parametrize("ending", ENDINGS, ids=lambda reply: str(reply.status))
@pytest.mark.parametrize("command", [f"search {ASKED}", "audit"])
def test_a_command_that_gives_up_names_what_it_submitted(network, monkeypatch, command, ending):
    monkeypatch.setattr(api, "new_id", lambda: "a")
    audit = Reply(200, b'{"id": "a", "total": 1}', True)
    done, is_named = give_up(
        network, monkeypatch, command, audit if command == "audit" else request("queued"), ending
    )
    assert len(network.calls) > 1 and is_named
    assert done.exit_code == (1 if ending.status in (429, 500) else 2)


@pytest.mark.parametrize("ending", [SILENT, from_a_proxy(429), refusal(401), Reply(200, b"[]", True)])
@pytest.mark.parametrize("command", [f"search {ASKED}", f"submit {ASKED}", "audit"])
def test_a_submit_that_may_be_saved_is_named(network, monkeypatch, command, ending):
    assert give_up(network, monkeypatch, command, SILENT, ending)[1]


@pytest.mark.parametrize("status", [400, 401, 429])
@pytest.mark.parametrize("command", [f"search {ASKED}", f"submit {ASKED}", "audit"])
def test_a_submit_that_was_refused_is_not_called_open(network, monkeypatch, command, status):
    done, is_named = give_up(network, monkeypatch, command, refusal(status), refusal(status))
    assert (done.exit_code, is_named) == (2, False)


@pytest.mark.parametrize("limit", [{"seconds": math.nan}, {"max_delay": math.nan}, {"max_steps": math.inf}])
def test_a_limit_that_is_not_finite_is_refused_unsent(network, limit):
    network.answer = lambda port, call: request("done")
    question, client = api.Question(7, ("crash:1",), 12, **limit), Client(BOTH, TOKEN)
    with pytest.raises(InputError, match="finite"):
        client.submit(question)
    assert not network.calls


def test_metrics_that_a_proxy_has_cut_short_are_asked_for_again(network):
    whole = response(list).body
    bodies = iter([whole.partition(b"\n")[0] + b"\n", whole])
    network.answer = lambda port, call: Reply(200, next(bodies), False)
    assert Client(BOTH, TOKEN).metrics() == whole


BATCH = b'{"id": "b", "engineer": "ada", "size": 1, "answered": 0}'


def test_a_part_that_is_still_being_saved_goes_to_no_other_coordinator(network):
    ports, replies = [], [refusal(503)._replace(ask_next="same")] * 3 + [Reply(200, BATCH, True)]
    network.answer = lambda port, call: ports.append(port) or replies.pop(0)
    assert Client(BOTH, TOKEN).submit_batch([QUESTION], "b").size == 1
    assert ports == [1] * 4 and network.calls[0].wait >= timeouts.LEDGER_CALL


@pytest.mark.parametrize(
    ("standby", "asked"), [(Reply(200, BATCH, True), [1, 2, 2]), (REFUSED, [1, 2, 1, 1])]
)
def test_a_batch_is_read_at_the_standby_if_a_busy_coordinator_advises_it(network, standby, asked):
    ports, client, advice = [], Client(BOTH, TOKEN), Reply(200, BATCH, True, ask_next="other")
    network.answer = lambda port, call: ports.append(port) or (advice if port == 1 else standby)
    for _ in range(3):
        client.batch_page("b")
    assert ports == asked
