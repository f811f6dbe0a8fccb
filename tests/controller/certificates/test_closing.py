"""Gone keys, the seats that new keys take, and the signatures that close an epoch."""

import json

import msgspec
import pytest

from rbfoundry.controller.certificate import Certificate, Chain
from rbfoundry.controller.closing import Drained, awaited, closed_before
from rbfoundry.controller.files import pretty
from rbfoundry.controller.group import Group, Member, make_group
from rbfoundry.controller.keys import Keys
from rbfoundry.core.errors import InputError


def make(names, after=None, **options):
    members = [Member(name, f"127.0.0.1:{7000 + ord(name)}") for name in names]
    group, keys = make_group("feeder", members, ["crash:1"], after=after, **options)
    return group, {own.member: own for own in keys}


def signatures(group, keys):
    return [Drained.of(own, group.certificate) for own in keys.values()]


def test_a_group_that_uses_no_new_field_is_written_as_before():
    group, _ = make("abcd", make("abc")[0])
    assert not {"gone", "force", "archive"} & msgspec.msgpack.decode(group.signed[-1]).keys()
    fields = ["format", "name", "epoch", "faults", "members", "foundry", "signed"]
    assert list(json.loads(pretty(group.with_drained([])))) == fields


@pytest.mark.parametrize("change", [{"gone": ()}, {"force": False}, {"archive": bytes(32)}])
def test_the_signature_covers_the_new_fields(change):
    first, keys = make("abcd")
    second, _ = make("abc", first, gone=[keys["d"].public], force=True, archive=b"a" * 32)
    assert Certificate.from_bytes(second.signed[-1]) == second.certificate
    with pytest.raises(InputError, match="was changed"):
        first.chain.extended([msgspec.structs.replace(second.certificate, **change)])


def test_later_certificates_keep_the_archive_and_force_nothing():
    second, _ = make("abc", make("abc")[0], force=True, archive=b"a" * 32)
    third, _ = make("abc", second)
    assert (third.certificate.archive, third.certificate.force, third.closed_before) == (b"a" * 32, False, 2)


def test_only_a_former_key_can_be_gone():
    first, keys = make("abc")
    for key in keys["a"].public, Keys.generate("x").public:
        with pytest.raises(InputError, match="calls a key gone"):
            make("abc", first, gone=[key])
    with pytest.raises(InputError, match="calls a key gone"):
        make("abc", gone=[keys["a"].public])


def test_a_seat_passes_to_the_next_key_of_its_name_once_the_key_is_gone():
    first, old = make("abcd")
    second, _ = make("abc", first)
    third, new = make("abcd", second)
    fourth, _ = make("abcd", third, gone=[old["d"].public])
    chain = make("abc", fourth, gone=[new["d"].public])[0].chain
    holders = [chain.seats(1, number)[3] for number in range(1, 6)]
    assert holders == [old["d"].public] * 3 + [new["d"].public, None]
    assert chain.seats(1) == (*first.certificate.keys[:3], None)
    assert (chain.gone(3), chain.gone()) == (set(), {old["d"].public, new["d"].public})


def test_a_closing_waits_for_the_key_that_took_a_seat():
    first, old = make("abc")
    second, new = make("abcd", first, new_keys=["c"], gone=[old["c"].public])
    assert awaited(second.chain, 1, 2) == {new[name].public for name in "abc"}
    assert second.with_drained(signatures(second, old)).closed_before == 1
    assert second.with_drained(signatures(second, new)).closed_before == 2


def test_a_member_that_has_left_is_awaited_only_until_its_epoch_closes():
    first, old = make("abcd")
    second, kept = make("abc", first)
    third, _ = make("abc", second)
    last = {(own.public, 3) for own in kept.values()}
    assert closed_before(third.chain, last) == 1
    assert closed_before(third.chain, last, closed=2) == 3
    assert closed_before(third.chain, last | {(own.public, 2) for own in old.values()}) == 3


def test_the_group_file_carries_a_closing_into_later_epochs(tmp_path):
    first, keys = make("abc")
    second, _ = make("abc", first)
    third, _ = make("abcd", second.with_drained(signatures(second, keys)))
    (path := tmp_path / "group.json").write_bytes(pretty(third))
    assert Group.load(path).closed_before == 2
    assert Group.of(Chain(third.certificates)).closed_before == 1


def test_a_signature_counts_only_for_its_certificate_and_from_a_member():
    first, keys = make("abc")
    second, _ = make("abc", first)
    true = Drained.of(keys["a"], second.certificate)
    for false in (
        msgspec.structs.replace(true, number=1),
        msgspec.structs.replace(true, number=3),
        msgspec.structs.replace(true, key=keys["b"].public),
        Drained.of(Keys.generate("a"), second.certificate),
        Drained.of(keys["a"], make("abc", make("abc")[0])[0].certificate),
    ):
        with pytest.raises(InputError, match="differs from what the members signed"):
            second.with_drained([false])
