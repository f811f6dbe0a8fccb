"""`--policy`, and training from end to end, on real processes."""

from itertools import count

import pytest

from rbfoundry import api
from rbfoundry.cli.training import read_training
from rbfoundry.core.errors import InputError
from rbfoundry.search.policy.weights import UNTRAINED, Policy, Table, shipped
from testbed.networks.known import problem_of
from testbed.networks.topologies import ring
from tests.launch.site import site, until  # noqa: F401


def learning_of(client):
    """Once the learner has read all that was saved before this call."""
    saved = until(lambda: client.status().counts).verdicts
    return until(
        lambda: (learner := client.status().learner) and learner.position >= saved and learner.learning
    )


def ask(client, number):
    """No two share a search, or could be resized from each other's finds."""
    fault = f"byzantine:{2 - number % 2},crash:{1 + number // 2 % 3}" + ",uniform" * (number // 6 % 2)
    client.search(api.Question(13 + number // 12, (fault,), 999, seconds=1))


@pytest.mark.slow
def test_searches_teach_the_learner_and_another_cluster_starts_from_its_file(site):  # noqa: F811
    mesh = problem_of("triangle-9")
    with site.up("--policy", "tuned", "--no-library") as client:
        for number in count():
            ask(client, number)
            client.search(
                api.Question(faults=mesh.faults, network=mesh.network_text, origins=mesh.ranks[:1], seconds=2)
            )
            if (learning := learning_of(client)).curve and learning.notes:
                break
    assert (learning.start, learning.examples) == ("tuned", None)
    site.run("down", "--data", site.data)
    with site.up("--policy", site.data / "learner" / "policy") as client:
        assert learning_of(client).start == "file"


@pytest.mark.slow
def test_a_cluster_with_no_shapes_starts_later_searches_from_those_that_it_has_proved(site):  # noqa: F811
    def shapes_after(client, number):
        network = ring([2 + number % 3, 2 + number // 3 % 3, 3 + number // 9 % 4], ["byzantine:1"])
        text = network.network_text.replace("price = 10", f"price = {10 + number // 36}")
        client.search(
            api.Question(faults=network.faults, network=text, origins=network.ranks[:1], live=False)
        )
        return learning_of(client).shapes

    with site.up("--policy", "tuned", workers=1) as client:
        first = shapes_after(client, 0)
        assert first.shapes and not first.curve[0].from_shapes
        assert any(shapes_after(client, number).curve[-1].from_shapes for number in range(1, 36))
        assert any(shapes_after(client, number).curve[0].races for number in range(36, 2000))
        assert not learning_of(client).unused


@pytest.mark.slow
def test_with_no_policy_a_cluster_answers_and_learns_nothing(site):  # noqa: F811
    with site.up("--policy", "none") as client:
        ask(client, 1)
        learning = learning_of(client)
        assert client.status().counts.proven
    assert "keeps the --policy" in site.run("up", "--data", site.data, "--policy", "tuned")
    assert (learning.version, learning.notes, learning.examples) == (UNTRAINED.version, 0, None)
    site.run("down", "--data", site.data)
    with site.up(workers=0) as client:  # Nor did its workers save anything to learn from.
        learning = learning_of(client)
    assert (learning.start, learning.notes, learning.stale, learning.curve) == ("shipped", 0, 0, ())


@pytest.mark.parametrize(
    ("content", "complaint"),
    [
        (None, "No such file"),
        (b"", "not in format"),
        (b"\x01\xc1", "damaged"),
        (Policy({"gone": Table(1, (1,))}).to_bytes(), "another release"),
    ],
)
def test_a_file_that_holds_no_policy_is_refused(tmp_path, content, complaint):
    if content is not None:
        (tmp_path / "policy").write_bytes(content)
    with pytest.raises(InputError, match=f"expected shipped, tuned, none, or a learner's file .*{complaint}"):
        read_training(str(tmp_path / "policy"))


def test_a_policy_from_a_file_stays_off_where_the_file_has_it_off(tmp_path):
    (tmp_path / "policy").write_bytes(shipped().to_bytes())
    assert read_training(str(tmp_path / "policy")).first_policy().switched_off == shipped().switched_off != ()
