import contextlib
import hashlib
import json
import os
import shutil
import subprocess
import sys
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
import tree_sitter
import tree_sitter_tlaplus
from click.testing import CliRunner

from rbfoundry import api
from rbfoundry.cli.commands.protocols import export as export_command
from rbfoundry.cli.main import cli
from rbfoundry.core.caveats import RELIES_ON_SIGNATURES
from rbfoundry.core.model import Model
from rbfoundry.language.canonical import canonical
from rbfoundry.language.parse import parse
from rbfoundry.proof.prove import prove
from rbfoundry.recheck import build_id
from rbfoundry.recheck.export.claims import RefutedError, claim_files
from rbfoundry.recheck.export.folder import write_folder
from rbfoundry.recheck.export.models import model_files
from rbfoundry.recheck.network import read_plan
from rbfoundry.recheck.reader import Faults, Listed, Placement
from testbed.known import ANSWERS, DATA, source
from testbed.model_checkers import tlc
from testbed.near_misses import ACKED_RING, COMMITTEE
from testbed.networks import known as networks
from testbed.networks.cuts import ring

pytestmark = pytest.mark.slow

PASSED, VIOLATED, NO_ANSWER = 0, 10, 20
BRACHA = [str(DATA / "protocols" / "bracha.rbp"), "--n", "4", "--fault", "byzantine:1"]
TWO_MODELS = DATA / "records/n9/byzantine2-or-crash3-n9-80-at-7.rbp"
needs_cadical = pytest.mark.skipif(not shutil.which("cadical"), reason="needs cadical")
needs_spin = pytest.mark.skipif(not (shutil.which("spin") and shutil.which("cc")), reason="needs spin and cc")


def export(*arguments):
    return CliRunner().invoke(cli, ["export", *map(str, arguments)])


def files_for(text, n, fault):
    model = Model.parse(n, fault)
    return model_files(text, n, Faults(model.liars, model.crashes, model.uniform))


def contents(folder):
    return {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def sat(folder):
    return subprocess.run(["sh", folder / "run-sat.sh"], capture_output=True).returncode


def spin(folder, **limits):
    return subprocess.run(
        ["sh", folder / "run-spin.sh"], env=os.environ | limits, capture_output=True
    ).returncode


def test_the_folder_holds_the_exact_text_and_its_evidence(tmp_path):
    folder = tmp_path / "new" / "evidence"
    result = export(*BRACHA, "--out", folder, "--json")
    assert result.exit_code == 0, result.output
    assert json.loads(result.stdout)["files"] == sorted(contents(folder))
    assert (folder / "protocol.rbp").read_text() == source("bracha")
    verdict = json.loads((folder / "verdict.json").read_text())
    assert (verdict["verdict"], verdict["messages"], verdict["recheck_build"]) == ("verified", 27, build_id())
    assert verdict["accounts"]
    readme = (folder / "README.md").read_text()
    assert all(part in readme for part in (verdict["key"], verdict["build"], "Links are authenticated"))
    sums = dict(reversed(line.split()) for line in (folder / "SHA256SUMS").read_text().splitlines())
    others = {name: content for name, content in contents(folder).items() if name != "SHA256SUMS"}
    assert sums == {name: hashlib.sha256(content).hexdigest() for name, content in others.items()}


@pytest.mark.parametrize(
    ("arguments", "code"),
    [
        ([*BRACHA, "--time", "0"], 20),
        ([*BRACHA, "--fault", "byzantine:2"], 2),
        ([], 2),
        (BRACHA[:1], 2),
        (BRACHA[:3], 2),
        (["missing.rbp", *BRACHA[1:]], 2),
        ([*BRACHA, "--cluster", "localhost:1"], 2),
    ],
)
def test_nothing_is_written_without_a_verdict(tmp_path, arguments, code):
    assert export(*arguments, "--out", tmp_path / "evidence").exit_code == code
    assert not list(tmp_path.iterdir())


def assert_marked_as_failed(folder):
    readme = (folder / "README.md").read_text()
    assert readme.startswith("# FAILED") and "How it goes wrong" in readme
    assert "verified" not in readme and "proven" not in readme and not (folder / "proof.drat").exists()
    for name in ("verdict.json", "protocol.json", "counterexample.json"):
        assert json.loads((folder / name).read_text())["verdict"] == "failed"
    replay = ["replay", str(folder / "protocol.rbp"), "--trace", str(folder / "counterexample.json")]
    assert CliRunner().invoke(cli, replay).exit_code == VIOLATED


def test_a_failing_protocol_is_exported_as_such(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    result = export(DATA / "protocols/wrong-single-value.rbp", *BRACHA[1:], "--json")
    printed = json.loads(result.stdout)
    assert (result.exit_code, printed["verdict"], result.stderr) == (VIOLATED, "failed", "")
    assert os.listdir() == [printed["folder"]] == [f"failed-{printed['key'][:12]}"]
    assert_marked_as_failed(tmp_path / printed["folder"])


@needs_cadical
def test_a_folder_with_a_failure_holds_no_pass_and_sat_confirms_it(tmp_path):
    models = ["--fault", "crash:3", "--fault", "crash:4", "--fault", "crash:5"]
    result = export(TWO_MODELS, "--n", 9, *models, "--out", tmp_path)
    assert result.exit_code == VIOLATED and result.stdout.startswith("FAILED")
    assert (tmp_path / "README.md").read_text().startswith("# FAILED")
    assert sorted(path.name for path in tmp_path.glob("crash*")) == ["crash4", "crash5"]
    assert_marked_as_failed(tmp_path / "crash4")
    assert sat(tmp_path) == VIOLATED


def test_failing_plans_are_exported_with_their_names(tmp_path):
    assert export(*PAIR, "--fault", "byzantine:2", "--out", tmp_path).exit_code == VIOLATED
    assert_marked_as_failed(tmp_path / "from-a1")
    assert "The origin, node a1," in (tmp_path / "from-a1/README.md").read_text()


@pytest.mark.parametrize("is_spoiled", [False, True])
def test_a_saved_failure_is_exported_only_if_its_trace_replays(tmp_path, monkeypatch, is_spoiled):
    model = Model(4, 1)
    text = canonical(parse(source("wrong-single-value"), model)).text
    verdict = prove(text, model)
    if is_spoiled:
        verdict = replace(verdict, trace=replace(verdict.trace, steps=()))
    saved = api.SavedVerdict(verdict.build, "worker", verdict.to_json())
    report = api.KeyReport(verdict.key, 4, model.fault, text, "failed", (saved,))
    client = SimpleNamespace(show=lambda _: report)
    monkeypatch.setattr(export_command, "consulted", lambda *_, **__: contextlib.nullcontext(client))
    assert export(verdict.key, "--out", tmp_path).exit_code == (NO_ANSWER if is_spoiled else VIOLATED)
    if is_spoiled:
        assert not contents(tmp_path)
    else:
        assert_marked_as_failed(tmp_path)


def test_a_proof_that_is_left_out_is_reported(tmp_path, monkeypatch):
    assert "left out" not in export(*BRACHA, "--out", tmp_path / "whole").stderr
    limits = []
    monkeypatch.setattr("rbfoundry.recheck.export.claims._proof", lambda _, seconds: limits.append(seconds))
    result = export(*BRACHA, "--out", tmp_path / "part")
    assert result.exit_code == 0 and "left out" in result.stderr
    assert "proof.drat" not in contents(tmp_path / "part") and limits == [600]


def test_a_folder_in_use_is_left_alone(tmp_path):
    (tmp_path / "README.md").write_text("mine")
    assert export(*BRACHA, "--out", tmp_path).exit_code == 2
    with pytest.raises(OSError):
        write_folder(tmp_path, {"a/b/c": "theirs", "README.md": "theirs"})
    assert [path.read_text() for path in tmp_path.iterdir()] == ["mine"]


def test_the_current_folder_can_be_the_target(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    assert export(*BRACHA, "--out", ".").exit_code == 0
    assert "protocol.rbp" in os.listdir(".")


@pytest.mark.parametrize(
    ("standing", "text", "code"),
    [
        ("verified", None, 0),
        ("verified", source("wrong-single-value"), 20),
        ("failed", None, 10),
        ("unconfirmed", None, 20),
        ("disputed", None, 20),
        ("withdrawn", None, 20),
    ],
)
def test_a_saved_key_is_exported_only_while_its_pass_stands(tmp_path, monkeypatch, standing, text, code):
    model = Model(4, 1)
    saved_text = canonical(parse(source("bracha"), model)).text
    verdict = replace(prove(saved_text, model), recheck_build=None)
    saved = api.SavedVerdict(verdict.build, "worker", verdict.to_json())
    report = api.KeyReport(verdict.key, 4, model.fault, text or saved_text, standing, (saved,))
    client = SimpleNamespace(show={verdict.key[:8]: report}.__getitem__)
    monkeypatch.setattr(export_command, "consulted", lambda *_, **__: contextlib.nullcontext(client))
    assert export(verdict.key[:8], "--out", tmp_path / "evidence").exit_code == code
    if code == 0:
        assert json.loads((tmp_path / "evidence" / "ledger.json").read_text())["report"]["key"] == verdict.key
        assert json.loads((tmp_path / "evidence" / "verdict.json").read_text())["recheck_build"] == build_id()
    else:
        assert not list(tmp_path.iterdir())


def test_a_request_is_exported_under_all_of_its_models(tmp_path, monkeypatch):
    text = source("ring").replace("next f", "next 2")
    reports, proofs = {}, []
    for model in (Model.parse(5, "crash:1"), Model.parse(5, "crash:2")):
        saved_text = canonical(parse(text, model)).text
        verdict = prove(saved_text, model)
        saved = api.SavedVerdict(verdict.build, "worker", verdict.to_json())
        reports[verdict.key] = api.KeyReport(verdict.key, 5, model.fault, saved_text, "verified", (saved,))
        proofs.append(SimpleNamespace(key=verdict.key))
    answer = api.Answer("found", (api.Found(proofs[0].key, 0, 0, text, tuple(proofs)),))
    client = SimpleNamespace(
        show=reports.get,
        request=lambda name: api.Request(name, "ada", api.Question(5), "done", 0, answer=answer),
    )
    monkeypatch.setattr(export_command, "consulted", lambda *_, **__: contextlib.nullcontext(client))
    assert export("--request", "r", "--out", tmp_path / "all").exit_code == 0
    files = contents(tmp_path / "all")
    assert files["crash1/protocol.rbp"] == files["crash2/protocol.rbp"] == text.encode()
    assert {"crash1/proof.drat", "crash2/proof.drat", "crash2/ledger.json"} <= files.keys()
    assert export("0" * 8, "--request", "r", "--out", tmp_path / "none").exit_code == 2
    reports[proofs[1].key] = msgspec.structs.replace(reports[proofs[1].key], standing="disputed")
    assert export("--request", "r", "--out", tmp_path / "none").exit_code == 20
    assert not (tmp_path / "none").exists()


@needs_cadical
def test_the_script_passes_a_record_under_both_models_and_fails_a_wrong_one(tmp_path):
    models = ["--fault", "byzantine:2", "--fault", "crash:3"]
    assert export(TWO_MODELS, "--n", 9, *models, "--out", tmp_path).exit_code == 0
    before = contents(tmp_path)
    assert sat(tmp_path) == PASSED
    assert contents(tmp_path) == before
    wrong = TWO_MODELS.read_text() + "at p1 on B from origin: deliver\n"
    (tmp_path / "protocol.rbp").write_text(wrong)
    assert sat(tmp_path) == NO_ANSWER
    (tmp_path / "byzantine2" / "protocol.rbp").write_text(wrong)
    assert sat(tmp_path) == VIOLATED


@needs_cadical
@pytest.mark.parametrize("spoiled", ["claim.cnf", "protocol.rbp"])
def test_the_script_does_not_pass_a_spoiled_folder(tmp_path, spoiled):
    assert export(*BRACHA, "--out", tmp_path).exit_code == 0
    (tmp_path / spoiled).write_text("p cnf 1 2\n1 0\n-1 0\n")
    assert sat(tmp_path) == NO_ANSWER


def test_the_encoder_runs_without_any_installed_package(tmp_path):
    assert export(*BRACHA, "--out", tmp_path).exit_code == 0
    command = [sys.executable, "-S", "-E", "encoder/cnf.py", "protocol.rbp", "4", "1", "0", "0"]
    assert subprocess.check_output(command, cwd=tmp_path) == (tmp_path / "claim.cnf").read_bytes()


def test_the_encoder_refuses_a_plan_that_gives_a_field_twice(tmp_path):
    assert export(*BRACHA, "--out", tmp_path).exit_code == 0
    (tmp_path / "plan.json").write_text('{"faults": ["byzantine:1"], "ranks": [], "faults": ["crash:1"]}')
    command = [sys.executable, "-S", "-E", "encoder/cnf.py", "protocol.rbp", "network.toml", "plan.json"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode and "'faults' twice" in done.stderr and not done.stdout


@pytest.mark.skipif(not shutil.which("drat-trim"), reason="needs drat-trim")
def test_drat_trim_accepts_the_proof_and_no_other(tmp_path):
    assert export(BRACHA[0], "--n", 7, "--fault", "byzantine:2", "--out", tmp_path).exit_code == 0
    assert sat(tmp_path) == PASSED
    (tmp_path / "proof.drat").write_text("0\n")
    assert sat(tmp_path) == NO_ANSWER


def test_a_proof_is_whole_though_the_temporary_folder_takes_nothing(monkeypatch):
    claim = source("bracha"), 4, Faults(1, 0, False), 600
    whole = claim_files(*claim)["proof.drat"]
    monkeypatch.setattr("tempfile.TemporaryFile", lambda: Path(os.devnull).open("w+b"))  # noqa: SIM115
    assert claim_files(*claim)["proof.drat"] == whole


def test_a_wrong_protocol_gets_no_proof():
    with pytest.raises(RefutedError):
        claim_files(source("wrong-single-value"), 4, Faults(1, 0, False), 600)
    assert "proof.drat" not in claim_files(source("bracha"), 4, Faults(1, 0, False), 0)


each_model = pytest.mark.parametrize(
    ("text", "n", "fault", "expected"),
    [
        (source("bracha"), 4, "byzantine:1", PASSED),
        (source("imbs-raynal"), 6, "byzantine:1", PASSED),
        (source("ring"), 5, "crash:2", PASSED),
        (COMMITTEE, 5, "byzantine:1", PASSED),
        (ACKED_RING, 5, "crash:2,uniform", PASSED),
        (source("ring"), 5, "crash:2,uniform", VIOLATED),
        (source("ring").replace("next f", "next f-1"), 5, "crash:2", VIOLATED),
        (source("bracha"), 4, "byzantine:1,crash:1", VIOLATED),
        (source("wrong-echo-quorum"), 5, "byzantine:1", VIOLATED),
        (source("wrong-init-from-anyone"), 4, "byzantine:1", VIOLATED),
        (source("wrong-one-witness"), 6, "byzantine:1", VIOLATED),
        (source("wrong-single-value"), 4, "byzantine:1", VIOLATED),
    ],
    ids=lambda value: value.split()[1] if "protocol" in str(value) else None,
)


@needs_spin
@each_model
def test_spin_agrees(tmp_path, text, n, fault, expected):
    write_folder(tmp_path, files_for(text, n, fault))
    assert spin(tmp_path) == expected


@pytest.mark.skipif("TLA2TOOLS" not in os.environ, reason="needs TLA2TOOLS, the path of tla2tools.jar")
@each_model
def test_tlc_agrees(tmp_path, text, n, fault, expected):
    write_folder(tmp_path, files_for(text, n, fault))
    said = tlc(Path(os.environ["TLA2TOOLS"]).resolve(), tmp_path, 800)
    assert said in (
        ["verified"] if expected == PASSED else ["integrity", "consistency", "validity", "totality"]
    )


@needs_spin
@pytest.mark.parametrize("limit", [{"DEPTH": "20"}, {"MEMORY": "1"}, {"MEMORY": "40"}])
def test_a_cut_off_spin_run_is_no_answer(tmp_path, limit):
    assert export(BRACHA[0], "--n", 7, "--fault", "byzantine:2", "--out", tmp_path).exit_code == 0
    assert spin(tmp_path, **limit) == NO_ANSWER


def test_the_tla_parses():
    parser = tree_sitter.Parser(tree_sitter.Language(tree_sitter_tlaplus.language()))
    for case in [*ANSWERS[::20], {"source": source("ring"), "n": 32, "fault": "crash:3"}]:
        module = files_for(case["source"], case["n"], case["fault"])["Broadcast.tla"].encode()
        assert not parser.parse(module).root_node.has_error
    assert parser.parse(module.replace(b"THEN", b"")).root_node.has_error


FLEET = [json.loads(line) for line in (DATA / "fleet-protocols.jsonl").read_text().splitlines()]


@needs_spin
@pytest.mark.parametrize("part", range(4))
def test_spin_and_the_tla_parser_read_each_protocol_of_the_example_fleet(tmp_path, part):
    parser = tree_sitter.Parser(tree_sitter.Language(tree_sitter_tlaplus.language()))
    for number, case in enumerate(FLEET[part::4]):
        files = files_for(case["source"], case["n"], case["faults"][0])
        assert not parser.parse(files["Broadcast.tla"].encode()).root_node.has_error
        write_folder(folder := tmp_path / str(number), files)
        for command in (["spin", "-a", "protocol.pml"], ["cc", "-w", "-fsyntax-only", "pan.c"]):
            assert subprocess.run(command, cwd=folder, capture_output=True).returncode == 0, case


@needs_spin
def test_the_script_says_when_spin_cannot_read_the_model(tmp_path):
    write_folder(tmp_path, files_for(source("bracha"), 4, "byzantine:1") | {"protocol.pml": "no model"})
    result = subprocess.run(["sh", tmp_path / "run-spin.sh"], capture_output=True, text=True)
    assert result.returncode == NO_ANSWER and "could not read the model" in result.stdout


def plan_files(case):
    plan = read_plan(case["source"], case["network"], [case["fault"]], case["ranks"])
    return model_files(case["source"], plan.network.n, plan.faults)


def smallest_plans(verdict, count):
    """Those that catch an unsound shortcut come first."""
    cases = [case for case in networks.ANSWERS if case["verdict"] == verdict]
    return sorted(cases, key=lambda case: (not case["traps"], len(case["ranks"]), case["messages"]))[:count]


@needs_spin
@pytest.mark.parametrize(
    "case", smallest_plans("verified", 4) + smallest_plans("failed", 8), ids=lambda case: case["fault"]
)
def test_spin_agrees_on_plans(tmp_path, case):
    files = plan_files(case)
    parser = tree_sitter.Parser(tree_sitter.Language(tree_sitter_tlaplus.language()))
    assert not parser.parse(files["Broadcast.tla"].encode()).root_node.has_error
    write_folder(tmp_path, files)
    assert spin(tmp_path) == (PASSED if case["verdict"] == "verified" else VIOLATED)


@needs_spin
@pytest.mark.parametrize(("back", "expected"), [("r1+r3", PASSED), ("r3", VIOLATED)])
def test_spin_lets_a_cut_pair_lose_its_messages(tmp_path, back, expected):
    text = (
        "protocol ring\nrole r1 = 1\nrole r2 = 1\nrole r3 = 1\non broadcast: send A to r1+r3, deliver\n"
        f"at r1+r3 on A from all: send A to r2, deliver\nat r2 on A from all: send A to {back}, deliver\n"
    )
    plan = read_plan(text, ring(), ["cut:1", "crash:0"], ["a1", "b1", "c1", "d1"])
    files = model_files(text, 4, plan.faults)
    parser = tree_sitter.Parser(tree_sitter.Language(tree_sitter_tlaplus.language()))
    assert not parser.parse(files["Broadcast.tla"].encode()).root_node.has_error
    write_folder(tmp_path, files)
    assert spin(tmp_path) == expected


SIGNED = [json.loads(line) for line in (DATA / "signed-answers.jsonl").read_text().splitlines()]
FORWARDING = "protocol forward\n{}on broadcast: send A to others, deliver\nat others on A from all: deliver\n"


@needs_spin
@pytest.mark.parametrize(("declared", "expected"), [("signed\n", PASSED), ("", VIOLATED)])
def test_spin_lets_a_liar_forge_only_unsigned_values(tmp_path, declared, expected):
    files = model_files(FORWARDING.format(declared), 3, Listed.of([Placement(0b100, 0b100, False)]))
    parser = tree_sitter.Parser(tree_sitter.Language(tree_sitter_tlaplus.language()))
    assert not parser.parse(files["Broadcast.tla"].encode()).root_node.has_error
    write_folder(tmp_path, files)
    assert spin(tmp_path) == expected


@needs_cadical
def test_a_signed_file_is_exported_with_what_it_relies_on(tmp_path):
    case = next(case for case in SIGNED if case["verdict"] == "verified" and "network" not in case)
    (file := tmp_path / "signed.rbp").write_text(case["source"])
    assert export(file, "--n", case["n"], "--fault", case["fault"], "--out", tmp_path / "out").exit_code == 0
    assert RELIES_ON_SIGNATURES in (tmp_path / "out/README.md").read_text()
    assert sat(tmp_path / "out") == PASSED


PAIR = [networks.FOLDER / "pair-8.json", "--network", networks.FOLDER / "pair-8.toml"]


@needs_cadical
def test_an_answer_gets_a_folder_for_each_origin_and_the_script_reads_the_network(tmp_path):
    assert export(*PAIR, "--fault", "byzantine:1", "--out", tmp_path).exit_code == 0
    for plan in json.loads(PAIR[0].read_text())["plans"]:
        folder = tmp_path / f"from-{plan['origin']}"
        assert (folder / "protocol.rbp").read_text() == plan["source"]
        assert json.loads((folder / "verdict.json").read_text())["price"] == plan["price"]
    assert sat(tmp_path) == PASSED
    command = next(
        line for line in (folder / "README.md").read_text().splitlines() if "rbfoundry check" in line
    )
    with contextlib.chdir(folder):
        assert CliRunner().invoke(cli, command.split()[1:]).exit_code == 0
    (folder / "plan.json").write_text((folder / "plan.json").read_text().replace(":1", ":1@site"))
    assert sat(tmp_path) == VIOLATED


@pytest.mark.parametrize(
    ("arguments", "code"),
    [
        (["--fault", "byzantine:1", "--n", "8"], 2),
        (["--fault", "byzantine:1", "--ranks", "a1,a2,a3,a4,b1,b2,b3,b4"], 2),
        (["--fault", "byzantine:1", "--network", networks.FOLDER / "triangle-9.toml"], 2),
    ],
)
def test_nothing_is_written_for_plans_without_a_verdict(tmp_path, arguments, code):
    assert export(*PAIR, *arguments, "--out", tmp_path / "evidence").exit_code == code
    assert not list(tmp_path.iterdir())
