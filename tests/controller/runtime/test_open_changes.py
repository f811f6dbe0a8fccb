"""What still goes wrong around a change of a running group."""

import pytest

from rbfoundry.controller.certificates.closing import Drained
from rbfoundry.controller.queries import report_of
from testbed.certificates import Operator, unproven
from testbed.known import source
from tests.controller.runtime.rig import Rig, until


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def reload(rig, names):
    for name in names:
        await rig.nodes[name].reconfigure(*rig.files(name))


@known_issue("health counts only the faults of the running epoch")
async def test_a_member_counts_a_gone_key_as_a_fault_until_the_closing(tmp_path):
    async with Rig(tmp_path, "eager", "abcdefg", "crash:2") as rig:
        await rig.stop("g")  # which keeps the first epoch open
        await rig.stop("f")
        gone = rig.key("f")
        rig.new_epoch("eager", "abcdeg", gone=(gone,))
        await reload(rig, "abcde")
        await until(lambda: rig.nodes["a"].health().epoch == 2)
        await rig.settle()
        assert rig.nodes["a"].health().faults_left == 0


@known_issue("a member's choice of bundle holds for its epoch")
async def test_the_right_bundle_ends_a_split_in_an_epoch_that_names_none(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:1") as rig:
        wrong, addresses = rig.bundle, {name: rig.listen(name) for name in "ab"}
        rig.bundle = unproven(source("ring"), 2, ["crash:1"])
        rig.operator.certify("ab", ["crash:1"], addresses=addresses)
        for name in "ab":
            await rig.stop(name)
        await rig.start("a")
        await rig.start("b", files=(wrong, *rig.files("b")[1:]))
        await until(lambda: all(node.health().epoch == 2 for node in rig.nodes.values()))
        await until(lambda: rig.nodes["a"].health().members["b"] == "refused")
        await rig.stop("b")
        await rig.start("b")
        assert rig.nodes["b"].machine.context.entered.bundle == rig.bundle.digest


async def test_a_new_member_gets_the_history_in_order_after_a_closing_by_force(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.send("a", [b"first"])
        await rig.settle()
        await rig.stop("d")
        rig.new_epoch("bracha", "abce", gone=(rig.key("d"),), force=True)
        await reload(rig, "abc")
        await until(lambda: rig.nodes["a"].health().epoch == 2)
        await rig.nodes["a"].confirmed(*await rig.send("a", [b"second"]))
        await rig.start("e", first_start=True)
        await until(lambda: len(rig.events["e"]) == 2)
        assert [event.payload for event in rig.events["e"]] == [b"first", b"second"]


@known_issue("a report has only the last 64 signatures")
async def test_a_report_proves_the_last_closing_long_after_a_removal(tmp_path):
    operator, names = Operator(), "abcdefghijklmnopq"
    operator.certify(names, ["crash:1"])
    signatures = []
    for signers in names, *[names[:-1]] * 4:
        operator.certify(names[:-1], ["crash:1"])
        signatures += (Drained.of(operator.keys(name), operator.group.certificate) for name in signers)
    if operator.group.with_drained(signatures).closed_before != 6:
        pytest.fail("the epochs did not close")
    async with Rig(tmp_path) as rig:
        report = report_of(rig.nodes["a"].health(), 6, drained=signatures)
    assert operator.group.with_drained(report.drained).closed_before == 6
