import math
import random
import runpy
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import rbfoundry
from rbfoundry.core.model import Model
from rbfoundry.recheck import build_id, recheck
from rbfoundry.recheck.encoding import Encoding
from rbfoundry.recheck.reader import Faults, read
from rbfoundry.recheck.run import Adversary, Run
from rbfoundry.recheck.solver import Solver
from rbfoundry.recheck.violations import find_violation
from rbfoundry.recheck.wiring import Wiring
from testbed import per_node
from testbed.known import ANSWERS, source
from testbed.near_misses import Start, walk
from testbed.per_node import faults_of
from testbed.recheck_unrolled import recheck_unrolled

PACKAGE = Path(rbfoundry.__file__).parent


def decide(text, n, fault, **options):
    return recheck(text, n, *faults_of(Model.parse(n, fault)), **options)


@pytest.mark.parametrize("part", range(4))
def test_known_answers(part):
    for case in ANSWERS[part::4]:
        answer = decide(case["source"], case["n"], case["fault"])
        assert (answer.outcome, answer.messages, answer.steps) == (
            case["verdict"],
            case["messages"],
            case["steps"],
        )
        assert answer.violation in (case["violations"] or [None])


def test_the_encoding_finds_what_a_null_step_count_gives_away():
    starving = [case for case in ANSWERS if case["steps"] is None]
    assert len(starving) > 50
    for case in starving:
        faults = faults_of(Model.parse(case["n"], case["fault"]))
        wiring = Wiring(case["n"], read(case["source"], case["n"], faults))
        assert find_violation(wiring, faults, math.inf) in case["violations"]


@pytest.mark.parametrize(
    ("name", "fault", "outcome"),
    [
        ("bracha", "byzantine:10", "verified"),
        ("bracha", "byzantine:11", "failed"),
        ("wrong-echo-quorum", "byzantine:10", "failed"),
        ("ring", "crash:15", "verified"),
        ("ring", "crash:15,uniform", "failed"),
        ("majority-ack", "crash:15,uniform", "verified"),
        ("majority-ack", "crash:16,uniform", "failed"),
    ],
)
def test_the_largest_group(name, fault, outcome):
    assert decide(source(name), 32, fault).outcome == outcome


def test_a_chain_as_long_as_the_group_needs_no_bound_on_rounds():
    chain = """protocol chain
    on broadcast: send M to next 1 of all
    at others on M from all: send M to next 1 of all
    at origin on M from all: send DONE to all
    on DONE from origin: deliver
    """
    assert decide(chain, 32, "crash:0")[:4] == ("verified", None, 63, 33)


def test_sends_that_only_justify_each_other_are_no_violation():
    text = source("bracha") + "on X from f+1 of all: send X to all\non X from f+1 of all: deliver\n"
    assert decide(text, 7, "byzantine:2").outcome == "verified"
    assert (
        decide(text.replace("X from f+1 of all: send", "X from f of all: send"), 7, "byzantine:2").outcome
        == "failed"
    )


def test_a_circle_that_one_node_can_start_does_not_carry_the_others():
    text = """protocol permuted
    on broadcast: send A to others, deliver
    at others on A from origin: send B to others
    at others on B from 9 of others: deliver, send D to others
    at others on B from 7 of others: send C to others
    at others on C from 9 of others: send D to others
    at others on D from 9 of others: deliver
    at others on D from 4 of others: relay B to others
    """
    assert decide(text, 13, "byzantine:3", seconds=None).outcome == "verified"


def test_two_relays_cannot_each_wait_for_a_lock_that_needs_the_other():
    text = """protocol deadlock
    role a = 1
    role b = 1
    role c = 1
    on broadcast: send A to a
    at a on A from origin: relay T to b
    at a on U from b: send T to origin
    at b on A from c: relay U to a
    at b on T from a: send U to origin, deliver
    """
    faults = Faults(1, 0, False)
    encoding = Encoding(Wiring(4, read(text, 4, faults)), faults)
    program, b_relays_0 = encoding.program, encoding.acted(3, 2, 0)
    a_locks_1 = program.all([encoding.liar[3], -b_relays_0, encoding.locks[1, "T"]])
    assert Solver(program, math.inf).solve(a_locks_1) is not None
    assert Solver(program, math.inf).solve(program.all([a_locks_1, -encoding.locks[2, "U"]])) is None


@pytest.mark.parametrize(
    ("rule", "classes"),
    [
        ("on M from all: send M to all", [0b00001, 0b11110]),
        ("at a+c on M from all: send M to b+d", [0b00001, 0b01010, 0b10100]),
        ("at a+c on M from all: send M to next 1 of b+d", [1, 2, 4, 8, 16]),
    ],
)
def test_only_nodes_that_no_rule_tells_apart_share_a_class(rule, classes):
    text = f"protocol p\nrole a = 1\nrole b = 1\nrole c = 1\nrole d = 1\n{rule}"
    assert sorted(Wiring(5, read(text, 5, Faults(1, 0, False))).classes) == classes


def test_types_that_only_liars_send_are_each_counted_in_full():
    text = source("bracha") + "on X from 1 of all: send Z to origin\non Y from 2 of all: deliver\n"
    assert decide(text, 7, "byzantine:2").outcome == "failed"


def test_a_small_group_can_fail_with_fewer_faults_than_allowed():
    text = "protocol trio\non broadcast: send M to others, deliver\nat others on M from origin: deliver\n"
    assert decide(text, 3, "byzantine:2").outcome == "failed"


def test_one_correct_node_cannot_be_inconsistent_with_itself():
    text = "protocol pair\non broadcast: send M to others, deliver\nat others on M from origin: deliver\n"
    assert decide(text, 2, "byzantine:1").outcome == "verified"
    assert decide(text, 3, "byzantine:1").outcome == "failed"


@pytest.mark.parametrize("seed", range(4))
def test_agrees_with_the_unrolled_encoding(seed):
    outcomes = set()
    for number in range(12):
        for text, model, answer in walk(
            f"unrolled/{seed}/{number}", 20, Start.ROLES if number % 3 else Start.TINY
        ):
            if model.n <= 5:
                assert recheck_unrolled(text, model.n, faults_of(model), math.inf) == answer.outcome, (
                    text,
                    model,
                )
                outcomes.add(answer.outcome)
    assert outcomes == {"verified", "failed"}


def test_every_record_is_verified_at_its_cost():
    for name, text, model in per_node.records():
        answer = recheck(text, model.n, *faults_of(model))
        messages, _, steps = name.split("-")[-3:]
        assert (answer.outcome, answer.messages) == ("verified", int(messages)), name
        assert answer.steps <= int(steps)


@pytest.mark.parametrize("seed", range(2))
def test_agrees_with_the_unrolled_encoding_on_edited_records(seed):
    outcomes = set()
    for number in range(3):
        for text, model, answer in per_node.walk(f"edited/{seed}/{number}", 8, most_nodes=7):
            assert recheck_unrolled(text, model.n, faults_of(model), math.inf) == answer.outcome, text
            outcomes.add(answer.outcome)
    assert outcomes == {"verified", "failed"}


def random_adversary(rng, wiring, faults):
    """Random choices, with the faulty nodes first in their classes, as the encoding expects."""
    free = [[node for node in range(wiring.n) if members >> node & 1] for members in wiring.classes]
    chosen = [1 << rng.choice([nodes for nodes in free if nodes]).pop(0) for _ in range(faults.total)]
    takes, locks = {}, {}
    eagerness = rng.random()
    for (index, node), inboxes in wiring.inboxes.items():
        locks[node, wiring.rules[index].type] = rng.randint(0, 1)
        for inbox in inboxes:
            for cell in inbox.cells:
                for value in (0, 1):
                    takes[node, inbox.test.type, value, cell] = sum(rng.random() < eagerness for _ in chosen)
    return Adversary(sum(chosen[: faults.liars]), sum(chosen), takes, locks)


def test_every_played_violation_has_a_solution_with_the_same_faulty_nodes():
    """The property that every pass rests on: no simplification loses a violation."""
    rng = random.Random(0)
    tried = 0
    for case in [case for case in ANSWERS if case["verdict"] == "failed" and case["n"] <= 9] * 3:
        faults = faults_of(Model.parse(case["n"], case["fault"]))
        wiring = Wiring(case["n"], read(case["source"], case["n"], faults))
        run = Run(wiring, random_adversary(rng, wiring, faults))
        run.finish(patient=True)
        run.finish()
        if run.violation(faults.uniform) is None:
            continue
        tried += 1
        encoding = Encoding(wiring, faults)
        for literals, nodes in [
            (encoding.liar, run.adversary.liars),
            (encoding.faulty, run.adversary.faulty),
        ]:
            for node, literal in enumerate(literals):
                encoding.program.forbid(-literal if nodes >> node & 1 else literal)
        violated = encoding.program.any([encoding.unsafe, encoding.stuck])
        assert Solver(encoding.program, math.inf).solve(violated) is not None, case
    assert tried > 100


def test_running_out_of_time_is_inconclusive():
    answer = decide(source("bracha"), 16, "byzantine:5", seconds=0)
    assert answer[:4] == ("inconclusive", None, None, None)
    assert "time limit" in answer.reason


@pytest.mark.parametrize(("text", "n"), [("", 4), ("protocol p\non", 4), (source("bracha"), 33)])
def test_what_cannot_be_read_is_inconclusive(text, n):
    assert recheck(text, n, 1, 0, False).outcome == "inconclusive"


def build_of(folder):
    command = [sys.executable, "-c", "from rbfoundry.recheck import build_id; print(build_id())"]
    return subprocess.check_output(command, cwd=folder, text=True).strip()


@pytest.fixture
def copy(tmp_path):
    folder = shutil.copytree(PACKAGE / "recheck", tmp_path / "rbfoundry" / "recheck")
    shutil.copy(PACKAGE / "__init__.py", folder.parent)
    assert build_of(tmp_path) == build_id()
    return folder


@pytest.mark.parametrize("name", ["encoding.py", "bounds.py"])
def test_the_build_covers_every_deciding_module(tmp_path, copy, name):
    with (copy / name).open("a") as module:
        module.write("# changed\n")
    assert build_of(tmp_path) != build_id()


def test_the_build_names_the_c_that_was_compiled_and_not_the_c_on_disk(tmp_path, copy):
    with (copy / "native/bounds.c").open("a") as kernel:
        kernel.write("/* changed */\n")
    assert build_of(tmp_path) == build_id()
    built = runpy.run_path(str(copy / "native/build.py"))["ffibuilder"].compile(
        tmpdir=str(tmp_path / "build")
    )
    shutil.copy(built, next(copy.glob("_native*.so")))
    assert build_of(tmp_path) != build_id()


def test_imports_nothing_else_of_the_product():
    code = "import sys, rbfoundry.recheck.export.folder; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert {name.split(".")[1] for name in modules if name.startswith("rbfoundry.")} == {"recheck"}
