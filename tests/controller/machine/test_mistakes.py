"""An operator's mistakes with certificates and bundles."""

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rbfoundry.controller.keys import public_key
from testbed.certificates import Operator, unproven
from testbed.known import source
from tests.controller.machine.rig import Rig


def only_a_gets_another_bundle(fault):
    rig = Rig(fault=fault)
    rig.operator.certify("ab", [fault])
    for name in "ab":
        rig.give(name)
    rig.run(1)
    rig.bundle = unproven(source("eager") + "\n# another text\n", 2, [fault])
    rig.give("a")
    for _ in range(50):
        rig.step()
    return rig


def test_a_bundle_that_only_one_of_a_pair_is_given_costs_one_round():
    rig = only_a_gets_another_bundle("crash:1")
    assert rig["a"].epoch == rig["b"].epoch == (2, 1)


def test_a_member_runs_no_bundle_on_the_word_of_a_partner_that_may_lie():
    rig = only_a_gets_another_bundle("byzantine:1")
    assert rig["b"].epoch == (2, 0)
    assert any("was not given" in alarm for alarm in rig["b"].health().alarms)
    rig.give("b")
    rig.run(1)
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
