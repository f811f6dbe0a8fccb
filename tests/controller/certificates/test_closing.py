"""Gone keys, the seats that new keys take, and the signatures that close an epoch."""

import json
import os

import msgspec
import pytest

from rbfoundry.controller.certificates.certificate import Certificate, Chain
from rbfoundry.controller.certificates.closing import Drained, awaited, closed_before
from rbfoundry.controller.certificates.files import pretty
from rbfoundry.controller.group import Group, Member, make_group, record_closing
from rbfoundry.controller.keys import Keys
from rbfoundry.core.errors import InputError
from testbed.certificates import Operator

CRASH = ["crash:1"]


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


@pytest.mark.parametrize(
    "change", [{"gone": ()}, {"force": False}, {"archive": bytes(32)}, {"generation": 0}]
)
def test_the_signature_covers_the_new_fields(change):
    first, _ = make("abcd")
    second, _ = make("abc", first, gone="d", archive=b"a" * 32)
    assert Certificate.from_bytes(second.signed[-1]) == second.certificate
    with pytest.raises(InputError, match="was changed"):
        first.chain.extended([msgspec.structs.replace(second.certificate, **change)])


def test_later_certificates_keep_the_archive_and_force_nothing():
    second, _ = make("abc", make("abc")[0], archive=b"a" * 32)
    third, _ = make("abc", second)
    assert (third.certificate.archive, third.certificate.force, third.closed_before) == (b"a" * 32, False, 2)


def test_only_a_former_key_can_be_gone():
    first, keys = make("abc")
    for after, name, refusal in (
        (first, "a", "keeps its key"),
        (first, "x", "never been"),
        (None, "a", "never"),
    ):
        with pytest.raises(InputError, match=refusal):
            make("abc", after, gone=[name])
    (operator := Operator()).certify("abc", CRASH)
    for signer, key in (operator, operator.keys("a")), (operator, keys["a"]), (Operator(), keys["a"]):
        with pytest.raises(InputError, match="calls a key gone"):
            signer.certify("abc", CRASH, gone=(key.public,))


def test_a_seat_passes_to_the_next_key_of_its_name_once_the_key_is_gone():
    operator = Operator()
    old, first, _ = operator.keys("d").public, operator.certify("abcd", CRASH), operator.certify("abc", CRASH)
    new = operator.replace_key("d").public
    for names, gone in ("abcd", ()), ("abcd", (old,)), ("abc", (new,)):
        operator.certify(names, CRASH, gone=gone)
    chain = operator.chain
    assert [chain.seats(1, number)[3] for number in range(1, 6)] == [old] * 3 + [new, None]
    assert chain.seats(1) == (*first.keys[:3], None)
    assert (chain.gone(3), chain.gone()) == (set(), {old, new})


def test_a_name_that_gets_a_key_writes_off_its_earlier_one_once():
    first, old = make("abcd")
    second, _ = make("abc", first)
    third, _ = make("abcd", second, enrolled={"c": Keys.generate("c").public})
    assert (second.certificate.gone, {*third.certificate.gone}) == ((), {old["c"].public, old["d"].public})
    assert make("abc", third, gone="d")[0].certificate.gone == (third.certificate.keys[3],)


def test_a_closing_waits_for_the_key_that_took_a_seat():
    first, old = make("abc")
    second, new = make("abcd", first, new_keys=["c"])
    assert set(awaited(second.chain, 1, 2)) == {new[name].public for name in "abc"}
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
            Group(**msgspec.structs.asdict(second) | {"drained": (false,)})
        others = [Drained.of(keys[name], second.certificate) for name in "bc"]
        assert second.with_drained([false, *others]) is second


def test_the_file_keeps_only_the_signatures_that_the_last_closing_needs():
    group, keys = make("abcd")
    for names in "abcd", "abc", "abc", "abc":
        group, kept = make(names, group)
        group, keys = group.with_drained(signatures(group, keys)), kept
    assert (group.closed_before, [one.number for one in group.drained]) == (5, [3] * 4 + [5] * 3)


def test_a_node_records_a_closing_and_changes_nothing_else(tmp_path):
    first, keys = make("abc")
    second, _ = make("abc", first)
    (file := tmp_path / "real.json").write_bytes(pretty(second).replace(b":7097", b":8097"))
    file.chmod(0o640)
    (link := tmp_path / "group.json").symlink_to(file)
    record_closing(link, [*signatures(second, keys), *signatures(make("abc", second)[0], keys)])
    group = Group.load(file)
    assert (group.epoch, group.closed_before, group.members[0].address) == (2, 2, "127.0.0.1:8097")
    assert (link.is_symlink(), file.stat().st_mode & 0o777, len([*tmp_path.iterdir()])) == (True, 0o640, 2)


def test_a_node_does_not_write_over_a_file_that_the_operator_has_just_copied(tmp_path, monkeypatch):
    first, keys = make("abc")
    second, _ = make("abc", first)
    (file := tmp_path / "group.json").write_bytes(pretty(second))
    third = pretty(make("abc", second)[0])
    monkeypatch.setattr(os, "fsync", lambda _: file.write_bytes(third))
    record_closing(file, signatures(second, keys))
    assert (file.read_bytes(), len([*tmp_path.iterdir()])) == (third, 1)
