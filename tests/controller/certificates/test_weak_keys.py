"""Ed25519 keys of small order, for which anyone can make signatures, count nowhere."""

import msgspec
import pytest
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from rbfoundry.controller.certificates.certificate import Chain, Entry
from rbfoundry.controller.certificates.keyring import Keyring
from rbfoundry.controller.certificates.signing_keys import read_public_key
from rbfoundry.controller.group import Group, Member, make_group
from rbfoundry.controller.keys import Keys, key_from_hex, sign, verify
from rbfoundry.core.errors import InputError

P = 2**255 - 19
D = -121665 * pow(121666, -1, P) % P
ORDER = 2**252 + 27742317777372353535851937790883648493  # of the subgroup that honest keys are in
FORGED = (1).to_bytes(32, "little") + bytes(32)  # the neutral point, and zero
MEMBERS = [Member(name, f"127.0.0.1:{7000 + at}") for at, name in enumerate("abc")]


def add(one, other):
    (x, y), (u, v) = one, other
    t = D * x * y * u * v
    return (x * v + y * u) * pow(1 + t, -1, P) % P, (y * v + x * u) * pow(1 - t, -1, P) % P


def times(count, point):
    total = 0, 1
    for bit in bin(count)[2:]:
        total = add(total, total)
        total = add(total, point) if bit == "1" else total
    return total


def weak_keys():
    """Derived from the curve's equation, with both signs and both spellings of each y."""
    y = 3  # its point has the full order of 8 * ORDER
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    root = pow(square, (P + 3) // 8, P)
    x = next(x for x in (root, root * pow(2, (P - 1) // 4, P) % P) if x * x % P == square)
    generator = times(ORDER, (x, y))
    points = {times(count, generator) for count in range(8)}
    assert len(points) == 8
    spellings = {y + extra for _, y in points for extra in (0, P) if y + extra < 2**255}
    return sorted((y | sign << 255).to_bytes(32, "little") for y in spellings for sign in (0, 1))


each_key = pytest.mark.parametrize("key", weak_keys(), ids=lambda key: f"{key[:2].hex()}-{key[-1:].hex()}")


def test_the_library_alone_takes_a_forged_signature():
    with pytest.raises(InvalidSignature):
        Ed25519PrivateKey.generate().public_key().verify(FORGED, b"trip")
    Ed25519PublicKey.from_public_bytes(FORGED[:32]).verify(FORGED, b"trip")


@each_key
def test_nothing_verifies_under_a_weak_key(key):
    assert not any(verify(key, b"batch", bytes([at]), FORGED) for at in range(200))


@each_key
def test_a_weak_key_cannot_be_typed_or_read(key, tmp_path):
    with pytest.raises(InputError, match=r"c's key .* anyone can sign"):
        key_from_hex(key.hex(), "c's")
    (path := tmp_path / "foundry.key.pub").write_text(key.hex())
    with pytest.raises(InputError, match="anyone can sign"):
        read_public_key(path)


@each_key
def test_no_certificate_is_signed_with_a_weak_key_in_it(key):
    for options in {"enrolled": {"c": key}}, {"monitor": key}, {"foundry": key.hex()}:
        with pytest.raises(InputError, match="anyone can sign"):
            make_group("feeder", MEMBERS, ["crash:1"], **options)
    certificate = make_group("feeder", MEMBERS, ["crash:1"])[0].certificate
    for field in "operator", "foundry":
        with pytest.raises(InputError, match="anyone can sign"):
            msgspec.structs.replace(certificate, **{field: key}).signed(Ed25519PrivateKey.generate())


def test_a_group_file_with_a_weak_operator_is_refused():
    certificate = make_group("feeder", MEMBERS, ["crash:1"])[0].certificate
    with pytest.raises(InputError, match="signed by its operator"):
        Chain([msgspec.structs.replace(certificate, operator=FORGED[:32], signature=FORGED)])


def test_a_weak_key_that_an_earlier_release_enrolled_can_be_replaced_but_not_kept():
    operator = Ed25519PrivateKey.generate()
    sound = make_group("feeder", MEMBERS, ["crash:1"], operator=operator)[0].certificate
    weak = Entry("c", bytes(32), MEMBERS[2].address)
    old = msgspec.structs.replace(sound, members=(*sound.members[:2], weak))
    old = msgspec.structs.replace(old, signature=sign(operator, b"certificate", old.digest))
    group = Group.of([old], Keyring(operator))
    with pytest.raises(InputError, match=r"c's key .* anyone can sign"):
        make_group("feeder", MEMBERS, ["crash:1"], after=group)
    assert make_group("feeder", MEMBERS, ["crash:1"], after=group, new_keys=["c"])[0].epoch == 2


def test_generated_keys_pass():
    for own in (Keys.generate("a") for _ in range(200)):
        assert verify(key_from_hex(own.public.hex(), "a's"), b"batch", b"", own.sign(b"batch", b""))
