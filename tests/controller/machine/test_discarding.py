"""A member that was given a discarded certificate follows the group's later files on its own folder."""

import pytest

from rbfoundry.controller.certificate import Conflict
from tests.controller.machine.rig import Rig


def misled(names, fault="crash:1"):
    """Only c, which is cut off, is given a certificate that the operator then discards."""
    rig = Rig("abc")
    for close in False, True:
        rig.certify("abc", close=close)
        rig.give("a")
        rig.run(1)
    rig["c"].broadcast(b"before")
    rig.run(1)
    rig.cut("c")
    before = rig.operator.chain
    rig.certify(names, fault)
    rig.give("c")
    for id in range(2 * len(names)):
        rig["c"].context.lane(id)
    rig.run(1)
    rig.operator.chain = before
    return rig


def go_on(rig, count):
    for _ in range(count):
        rig.certify("abc", protocol="ring")
        rig.give("a")
        rig.run(1)


@pytest.mark.parametrize("names", ["abc", "abcde"])
def test_a_start_with_later_files_drops_a_certificate_that_never_began(names):
    rig = misled(names)
    go_on(rig, 2)
    for _ in range(2):
        rig.restart("c")
        rig.connect("abc")
        rig.run(3)
    rig["c"].broadcast(b"after")
    rig.run(1)
    assert [set(rig[name].health().members.values()) for name in "abc"] == [{"up"}] * 3
    assert rig["c"].epoch == (5, 0)
    assert rig.got("a") == [b"before", b"after"]


@pytest.mark.parametrize(("fault", "count"), [("crash:1", 1), ("crash:2", 2)])
def test_it_keeps_one_that_may_be_the_true_one_or_has_begun(fault, count):
    rig = misled("abc", fault)
    go_on(rig, count)
    with pytest.raises(Conflict):
        rig.restart("c")
