"""An operator's mistakes with certificates and bundles."""

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rbfoundry.controller.keys import public_key
from testbed.certificates import Operator, unproven
from testbed.known import source
from tests.controller.machine.rig import Rig


def test_a_bundle_that_only_one_of_a_pair_is_given_costs_one_round():
    rig = Rig()
    rig.operator.certify("ab", ["crash:1"])
    for name in "ab":
        rig.give(name)
    rig.run(1)
    rig.bundle = unproven(source("eager") + "\n# another text\n", 2, ["crash:1"])
    rig.give("a")
    for _ in range(50):
        rig.step()
    assert rig["a"].epoch == rig["b"].epoch == (2, 1)


def test_rivals_that_name_different_operators_show_each_other_as_refused():
    rig = Rig()
    rig.cut("a")
    first = rig.operator.chain
    for name in "ab":
        rig.operator, successor = Operator(), Ed25519PrivateKey.from_private_bytes(name.encode() * 32)
        rig.operator.chain = first
        rig.certify("ab", operator=public_key(successor))
        rig.operator.key = successor
        rig.certify("ab")
        rig.give(name)
    rig.run(1)
    rig.connect("ab")
    rig.run(1)
    for name, other in "ab", "ba":
        assert rig[name].health().members[other] == "refused"
        assert any("signed twice" in alarm for alarm in rig[name].health().alarms)
