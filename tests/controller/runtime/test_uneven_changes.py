"""Changes of a running group that leave an epoch open, split it or close it by force."""

from testbed.certificates import unproven
from testbed.known import source
from tests.controller.runtime.rig import Rig, until


async def reload(rig, names):
    for name in names:
        await rig.nodes[name].reconfigure(*rig.files(name))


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
        ids = await rig.send("b", [b"apart"])
        await rig.stop("b")
        await rig.start("b")
        ids += await rig.send("b", [b"returning"])
        await until(lambda: rig.nodes["b"].machine.context.entered.bundle == rig.bundle.digest)
        ids += await rig.send("b", [b"together"])
        await rig.settle()
        assert [event.id for event in rig.log("a")] == ids
        await rig.stop("b")
        await rig.start("b", files=(wrong, *rig.files("b")[1:]))
        await rig.settle()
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
