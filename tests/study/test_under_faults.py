"""A study is a job: on real processes, no fault loses it, and no other study harms it."""

import json
import signal

import psutil
import pytest

from rbfoundry.check import build_id
from rbfoundry.client import Client
from tests.study.sending import QUICK, SLOW, call, ended, group, sent, until, workbook
from tests.study.workbooks import assert_proven
from tests.web.real import Cluster

pytestmark = pytest.mark.slow
BOTH = {"groups": [QUICK, group("Other", [2, 2, 1], "crash:1")], "what_ifs": ["within 50 ms"], "seconds": 1}


class Faulty(Cluster):
    def up(self):
        up = json.loads(self.run("up", "--data", self.folder / "data", "--workers", 2, "--port", 0, "--json"))
        self.address, self.addresses, self.token = up["address"], up["addresses"], up["token"]

    def down(self):
        self.run("down", "--data", self.folder / "data")

    def process(self, name):
        return psutil.Process(int((self.folder / "data" / "run" / f"{name}.pid").read_text()))

    def active(self):
        def read():
            coordinators = call(self, "GET", "status")["coordinators"]
            return [at for at, one in enumerate(coordinators) if one["state"] == "active"]

        return until(read, "a coordinator led")[0]

    def signal_workers(self, number):
        for name in ("worker-1", "worker-2"):
            self.process(name).send_signal(number)

    def held_up(self, name):
        """Sends a study, which cannot end until the workers go on. Returns once it has asked all it can."""
        self.signal_workers(signal.SIGSTOP)
        call(self, "PUT", f"studies/{name}", BOTH)
        until(
            lambda: call(self, "GET", f"studies/{name}")["progress"]["requests"] == 4, "it made its requests"
        )


@pytest.fixture
def cluster(tmp_path):
    cluster = Faulty(tmp_path)
    try:
        cluster.up()
        yield cluster
    finally:
        cluster.down()


def assert_whole(cluster, study, at=0):
    assert (study["state"], study["error"]) == ("done", None)
    assert [(row["group"], row["variant"], row["verdict"]) for row in study["rows"]] == [
        (name, variant, "found") for name in ("Quick", "Other") for variant in ("as it is", "within 50 ms")
    ]
    for row in study["rows"]:
        assert_proven(row)
    with Client(cluster.addresses[at], cluster.token) as client:
        questions = [answer.request.question for answer in client.answers(study["batch"])]
    assert sum(not question.offered for question in questions) == 4, "a variant was searched twice"


def test_finished_and_running_studies_survive_a_restart_of_the_whole_cluster(cluster):
    finished = ended(cluster, "finished", {"groups": [group("Early", [1, 2], "crash:1")], "seconds": 1})
    assert finished["state"] == "done" and finished["rows"]
    cluster.held_up("running")
    cluster.signal_workers(signal.SIGKILL)
    for at in (1, 2):
        cluster.process(f"coordinator-{at}").suspend()
    for at in (1, 2):
        cluster.process(f"coordinator-{at}").kill()
    cluster.down()
    cluster.up()
    assert [call(cluster, "GET", "studies/finished", at=at) for at in (0, 1)] == [finished] * 2
    assert_whole(cluster, ended(cluster, "running"))


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_study_survives_the_loss_of_its_coordinator(cluster, fault):
    """A coordinator that is only paused leaves its study's process running beside the next one."""
    cluster.held_up("s")
    other, lost = 1 - (active := cluster.active()), cluster.process(f"coordinator-{active + 1}")
    until(lost.children, "the active coordinator ran the study")
    lost.send_signal(fault)
    try:
        cluster.signal_workers(signal.SIGCONT)
        assert_whole(cluster, study := ended(cluster, "s", at=other), other)
    finally:
        if fault == signal.SIGSTOP:
            lost.resume()
    if fault == signal.SIGSTOP:
        until(lambda: not lost.children(), "the former coordinator gave the study up")
        assert call(cluster, "GET", "studies/s", at=active) == study


def test_a_study_survives_the_loss_of_its_processes(cluster):
    coordinator = cluster.process(f"coordinator-{cluster.active() + 1}")
    cluster.signal_workers(signal.SIGSTOP)
    call(cluster, "PUT", "studies/s", BOTH)
    (runner,) = until(coordinator.children, "the study had a process")
    until(runner.children, "the study had a process to compute in")[0].kill()
    until(lambda: call(cluster, "GET", "studies/s")["progress"]["requests"] == 4, "it made its requests")
    runner.kill()
    cluster.signal_workers(signal.SIGCONT)
    assert_whole(cluster, ended(cluster, "s"))


def test_a_study_past_a_limit_fails_alone(cluster):
    def remarks(book):
        sheet, remark = book.add_worksheet("Remarks"), "lorem ipsum " * 2700
        for row in range(30_000):
            sheet.write_row(row, 0, [remark, row])

    filled_down = workbook(
        [("G", "a", "A", "1 crash"), ("G", "b", "B", "1 crash")], [("A", "B", 1, 1)], remarks
    )
    alike = [group(f"G{at}", [1, 1], "crash:1") for at in range(60)]
    tiny_rent = QUICK | {"links": [{"ends": ["s0", "s1"], "rent": "1e-300000000"}]}
    other = cluster.run("token", "other", "--data", cluster.folder / "data").split()[-1]
    cluster.held_up("s")
    for at, (body, said) in enumerate(
        [
            (sent(filled_down), "needs more than the limit of 768 MiB"),
            (
                {"groups": alike, "what_ifs": [f"within {ms} ms" for ms in range(1, 190)]},
                "limit of 10,000 variants",
            ),
            ({"groups": [tiny_rent]}, "rent has too many digits"),
        ]
    ):
        study = ended(cluster, f"large-{at}", body, token=other)
        assert study["state"] == "failed" and said in study["error"], study["error"]
    cluster.signal_workers(signal.SIGCONT)
    assert_whole(cluster, ended(cluster, "s"))


def test_a_cancel_keeps_the_finished_rows_of_an_unfinished_group(cluster):
    """A theorem answers one variant, while the group as it is has ten minutes of search ahead."""
    call(cluster, "PUT", "studies/s", {"groups": [SLOW], "what_ifs": ["survive 3 lie"], "seconds": 600})
    until(lambda: call(cluster, "GET", "studies/s")["progress"]["variants_done"], "a variant was answered")
    study = call(cluster, "POST", "studies/s/cancel", at=1)
    assert (study["state"], [(row["variant"], row["verdict"]) for row in study["rows"]]) == (
        "cancelled",
        [("as it is", "cancelled"), ("survive byzantine:3", "impossible")],
    )
    assert call(cluster, "GET", f"batches/{study['batch']}")["cancelled"]
    assert not call(cluster, "GET", "requests?open=true")
    coordinator = cluster.process(f"coordinator-{cluster.active() + 1}")
    until(lambda: not coordinator.children(), "the study's process ended")


def test_a_saved_row_loses_a_plan_whose_checker_is_withdrawn(cluster):
    (row,) = ended(cluster, "s", {"groups": [QUICK], "what_ifs": ["as it is"], "seconds": 1})["rows"]
    assert row["verdict"] == "found"
    call(cluster, "PUT", f"withdrawals/{row['plans'][0]['proof']['checker_build']}")
    (row,) = call(cluster, "GET", "studies/s")["rows"]
    assert (row["verdict"], row["plans"], row["price"]) == ("none-found", [], None)
    assert "disputed or withdrawn" in row["note"]


def test_a_saved_row_is_no_longer_impossible_once_its_build_is_withdrawn(cluster):
    """The coordinator applies the theorems itself, so no request stands behind such a row."""
    hasty = QUICK | {"max_delay": 1}
    study = ended(cluster, "s", {"groups": [hasty], "what_ifs": ["as it is"], "seconds": 0})
    assert study["rows"][0]["verdict"] == "impossible"
    call(cluster, "PUT", f"withdrawals/{build_id()}")
    row = call(cluster, "GET", "studies/s")["rows"][0]
    assert row["verdict"] == "none-found"
    assert "has been withdrawn" in row["note"]
