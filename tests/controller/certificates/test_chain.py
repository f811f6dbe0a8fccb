"""What a member believes of certificates and bundles, whoever passes them on."""

from functools import partial

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.certificates.certificate import Certificate, Chain, Conflict
from rbfoundry.controller.keys import public_key, verify
from rbfoundry.core.errors import InputError
from testbed.certificates import Operator, unproven
from testbed.known import source

CRASH = ["crash:1"]
OTHER = Ed25519PrivateKey.from_private_bytes(bytes(32))


def test_a_member_that_slept_through_changes_of_members_and_operators_checks_them_all():
    operator = Operator()
    first = operator.certify("abc", CRASH)
    operator.certify("abd", CRASH, operator=public_key(OTHER))
    operator.key = OTHER
    last = operator.certify("ade", CRASH)
    lagging = Chain([first])
    woken = lagging.extended(Certificate.from_bytes(one.to_bytes()) for one in operator.chain.after(1))
    assert (woken.latest, lagging.latest) == (last, first)
    assert (woken.name_of(first.keys[2]), lagging.name_of(last.keys[2])) == ("c", None)
    assert woken.extended(operator.chain) is woken
    with pytest.raises(InputError, match="does not follow"):
        lagging.extended([last])


def test_a_replaced_operators_key_signs_nothing_more():
    operator = Operator()
    operator.certify("abc", CRASH)
    operator.certify("abc", CRASH, operator=public_key(OTHER))
    with pytest.raises(InputError, match="not signed by the group's operator"):
        operator.certify("abx", CRASH)


def test_only_a_real_second_signature_is_a_conflict():
    operator, twin = Operator(), Operator()
    for each, names in (operator, "abd"), (twin, "abe"):
        each.certify("abc", CRASH)
        each.certify(names, CRASH)
    rival, after_rival = twin.chain.latest, twin.certify("ab", CRASH)
    for certificate in rival, after_rival:
        with pytest.raises(Conflict, match="two different epochs 2"):
            operator.chain.extended([certificate])
        with pytest.raises(InputError) as forged:
            operator.chain.extended([certificate.signed(OTHER)])
        assert not isinstance(forged.value, Conflict)


def test_another_group_of_the_same_name_and_operator_is_refused():
    operator, other = Operator(), Operator(seed=1)
    other.key = operator.key
    operator.certify("abc", CRASH)
    for _ in range(2):
        with pytest.raises(InputError, match="another group"):
            operator.chain.extended([other.certify("abc", CRASH)])


@pytest.mark.parametrize(
    ("names", "fields", "message"),
    [
        ("abc", {}, "the key that c had"),
        ("ab", {"share": 1}, "another name or share"),
        ("ab", {"name": "other"}, "another name or share"),
        ("ab", {"number": 4}, "does not follow"),
    ],
)
def test_what_not_even_the_operator_can_change(names, fields, message):
    operator = Operator()
    operator.certify("abc", CRASH)
    operator.certify("ab", CRASH, close=True)
    with pytest.raises(InputError, match=message):
        operator.certify(names, CRASH, **fields)


def _two():
    certify = partial(Operator().certify, generation=0)
    return certify("abc", CRASH), certify("abd", CRASH, prefixes={"a": (b"x",)}, close=True)


FIRST, SECOND = _two()


def test_a_certificates_bytes_never_change():
    """Stored certificates are checked again in every later release."""
    assert SECOND.digest.hex() == "7d4bce859f5848cb8acf86da53c22fe0f66d9fa4b3cecf74cd7ad10598476e29"


@settings(derandomize=True, max_examples=1000)
@given(st.integers(0, len(SECOND.to_bytes()) - 1), st.integers(0, 2), st.binary(max_size=2))
def test_no_altered_certificate_is_believed(at, cut, put):
    data = SECOND.to_bytes()
    try:
        chain = Chain([FIRST]).extended([Certificate.from_bytes(data[:at] + put + data[at + cut :])])
    except InputError:
        return
    assert chain.latest == SECOND


def test_a_signature_serves_one_purpose():
    keys = Operator().keys("a")
    signature = keys.sign(b"batch", b"data")
    assert verify(keys.public, b"batch", b"data", signature)
    assert not verify(keys.public, b"ready", b"data", signature)
    assert not verify(b"short", b"batch", b"data", signature)
    assert keys.secret.hex() not in repr(keys) and "secret" not in repr(keys)


def test_each_origin_has_its_own_protocol_and_ranks():
    bundle = unproven(source("ring"), 3, CRASH, [("bac", source("eager"))])
    certificate = Operator().certify("abc", CRASH, bundle)
    plans = Bundle.from_bytes(bundle.to_bytes(), certificate.bundle).plans(certificate)
    assert [plan.ranks for plan in plans] == [(0, 1, 2), (1, 0, 2), (2, 0, 1)]
    assert plans[0].protocol is plans[2].protocol != plans[1].protocol
    with pytest.raises(InputError, match="not the one"):
        Bundle.from_bytes(replace(bundle, origins=()).to_bytes(), certificate.bundle)
    with pytest.raises(InputError, match="for other members"):
        bundle.plans(Operator().certify("abd", CRASH))


def test_a_certificate_that_no_handshake_could_carry_is_not_signed():
    prefixes = dict.fromkeys("abcdefgh", tuple(b"%0128d" % number for number in range(64)))
    with pytest.raises(InputError, match="over 60 KiB: expected fewer prefixes"):
        Operator().certify("abcdefgh", CRASH, prefixes=prefixes)
