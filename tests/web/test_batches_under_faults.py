"""A batch on a real cluster that loses its leader, its active coordinator and a worker."""

import json
from concurrent.futures import ThreadPoolExecutor

import psutil

from rbfoundry import api
from rbfoundry.client import Client
from tests.web.real import Cluster

NETWORK = """lan = {{ price = 1, delay = 1 }}
links = [{{ between = ["a", "b"], price = {}, delay = 5 }}]
[sites]
a = ["a1", "a2"]
b = ["b1", "b2"]
"""
NETWORKS = [api.Question(faults=("crash:1",), network=NETWORK.format(2 + n), first=True) for n in range(12)]
SIZES = [api.Question(4 + n % 3, ("crash:1",), 60, first=True, label=str(n)) for n in range(500)]


def test_every_question_is_answered_once(tmp_path):
    cluster, data, questions = Cluster(tmp_path), tmp_path / "data", NETWORKS + SIZES
    try:
        up = json.loads(cluster.run("up", "--data", data, "--workers", 2, "--port", 0, "--json"))
        with Client(up["addresses"], up["token"]) as client, ThreadPoolExecutor() as threads:
            status = client.status()
            names = [one.name for one in status.replicas if one.leader] + ["worker-1"]
            names += [one.name for one in status.coordinators if one.state == "active"]
            victims = [psutil.Process(int((data / "run" / f"{name}.pid").read_text())) for name in names]
            client.submit_batch(questions[:100], "b")
            first = client.batch_page("b")
            submitting = threads.submit(client.submit_batch, questions, "b")
            for victim in victims:
                victim.kill()
            assert submitting.result().size == len(questions)
            answers = [*first.answers, *client.answers("b", first.next)]
            assert client.status().counts.requests == len(questions)
    finally:
        cluster.run("down", "--data", data)
    assert sorted(answer.index for answer in answers) == list(range(len(questions)))
    for answer in answers:
        asked, got = questions[answer.index], answer.request
        assert (got.question.label, got.question.network) == (asked.label, asked.network)
        assert got.answer.outcome == "found"
