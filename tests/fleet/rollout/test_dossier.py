"""The signed page for an assessor, and its check."""
# ruff: noqa: F811

import lzma
import re
from hashlib import sha256
from pathlib import Path
from types import SimpleNamespace

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from hypothesis import given, settings
from hypothesis import strategies as st

from rbfoundry import api
from rbfoundry.controller.bundle import Bundle, Proof
from rbfoundry.controller.certificates.signing_keys import signing_key
from rbfoundry.controller.keys import public_key
from rbfoundry.controller.streams.health import digest_in_health
from rbfoundry.fleet.dossier.seal import sealed, unsealed
from rbfoundry.fleet.rollout import epochs, trust
from rbfoundry.fleet.rollout.proposal import Refused
from tests.fleet import desk as stand_in
from tests.fleet.desk import certificate, check, desk, edit, write  # noqa: F401
from tests.web.staged import found

NO_RELAYS = "protocol direct\non broadcast: send M to all\non M from origin: deliver\n"


@pytest.mark.parametrize(
    "mapping",
    ["", 'column.Password = "ignore"', 'column.Password = "values"\nvalue.Password.hunter2 = "count"'],
)
def test_a_dossier_holds_no_cell_that_was_not_read(desk, mapping):
    desk.roll()
    header, *rows = Path("fleet.csv").read_text().splitlines()
    Path("fleet.csv").write_text("\n".join([f"{header},Password", *(f"{row},hunter2" for row in rows)]))
    Path("fleet.mapping.toml").write_text(mapping)
    write(desk, code=0 if mapping else 20)
    page = Path("dossier.html").read_text()
    assert "hunter2" not in page and "Password" in page and "North | n1 | 1 crash | 30" in page


def test_a_dossier_leads_from_the_rows_to_the_files_and_holds_no_secret(desk):
    desk.propose()
    desk.apply("--note", '</script><section id="x"><b>order 17')
    desk.change("--renew", "all")
    assert write(desk).startswith("COMPLETE: the evidence is whole for 2 of 2 groups.")
    page = Path("dossier.html").read_text()
    shown = page.partition('<section id="facts"')[0]
    for name, row in ("north", "row 2 "), ("moor", "row 11 "):
        section = shown.partition(f'id="group-{name}"')[2].partition("</section>")[0]
        home = min(Path("out", name, "epoch-2").iterdir())
        request = re.search(r'"request": "([\w.]+)"', Path("out", name, "record-1.json").read_text())[1]
        in_health = digest_in_health(certificate(name), certificate(name).bundle)
        digests = [sha256((home / "protocol.bundle").read_bytes()).hexdigest(), in_health]
        assert all(one in section for one in (row, request, *digests, certificate(name).keys[0].hex()))
        protocol = shown.partition(f'id="{re.search("#(protocol-[0-9a-f]+)", section)[1]}"')[2]
        protocol = protocol.partition("</section>")[0]
        assert all(one in protocol for one in ("Independent re-check", "confirmed", "What is assumed"))
    assert "What is not proved" in shown and "order 17" in shown and "<b>order" not in page
    secrets = [re.search(r'"secret": "(.*)"', one.read_text())[1] for one in Path("out").rglob("member.keys")]
    assert not any(secret in page for secret in (*secrets, "PRIVATE KEY"))
    assert "proved those groups' protocols again" in check(desk, "--prove")
    assert [one["epoch"] for one in check(desk, "--json")["groups"]] == [2, 2]


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        (
            lambda page: page.replace(b"within 30 messages", b"within 40 messages"),
            '"group-north" was changed',
        ),
        (lambda page: page.replace(b'"budget":30', b'"budget":40'), '"facts" was changed'),
        (lambda page: page.replace(b"2 of 2", b"3 of 3"), '"heading" was changed'),
        (lambda page: page.replace(b"\n", b"\r\n"), "line endings"),
        (lambda page: page.replace(b'[["heading"', b'[["header"'), "its seal was changed"),
        (lambda page: page + b"<p>All is well.", "after the seal"),
        (lambda page: page[:-200], "cut short"),
    ],
)
def test_a_changed_dossier_is_refused_with_the_cause(desk, change, cause):
    desk.roll()
    write(desk)
    Path("dossier.html").write_bytes(change(Path("dossier.html").read_bytes()))
    said = check(desk, code=10)
    assert said.startswith("REFUSED") and cause in said


def test_a_dossier_says_which_faults_each_model_had_injected(desk, monkeypatch):
    storms = [
        {"models": ["crash:1"], "liars": [], "crashers": [1], "cut": [], "faults": ["kill"]},
        {"models": ["byzantine:1,cut:1"], "liars": [2], "crashers": [], "cut": [[0, 3]], "faults": ["fork"]},
    ]
    report = {"ledger_format": 8, "nodes": list("abcdef"), "storms": storms}
    run = api.LiveRun("confirmed", "w", "runs/1", 0, report)
    monkeypatch.setattr(stand_in, "api", SimpleNamespace(**vars(api) | {"LiveRun": lambda *_: run}))
    desk.roll()
    write(desk)
    page = Path("dossier.html").read_text()
    assert "<code>crash:1</code>, with b crashing: kill" in page
    assert "<code>byzantine:1,cut:1</code>, with c lying and a to d cut: fork" in page


def test_a_group_on_a_network_is_drawn_and_each_plan_is_printed_once(desk):
    desk.roll()
    write(desk)
    shown = Path("dossier.html").read_text().partition('<section id="facts"')[0]
    section = shown.partition('id="group-moor"')[2].partition("</section>")[0]
    assert all(one in section for one in ("<svg", "up to 1 controller lying", "What it assumes", "Bracha"))
    epoch = Path("out/moor/epoch-1")
    keys = {one.key for one in epochs.bundle_of(epoch, epochs.roster_of(epoch)).proofs}
    assert shown.count(stand_in.WASTE) == len(keys) < 6


def test_a_dossier_signs_what_the_controllers_said(desk):
    desk.roll()
    desk.run("fleet", "dossier", "fleet.csv", "--rollout", "out", "--status")
    assert "with 0 of 4 controllers up" in Path("dossier.html").read_text()
    check(desk)


def test_only_the_assessors_key_counts(desk):
    desk.roll()
    write(desk)
    signing_key(Path("other.key"))
    assert "and yours is" in check(desk, key="other.key.pub", code=10)
    assert "is a private key" in check(desk, key="other.key", code=2)


KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
PAGE = b'<h1>\n<section id="a">1</section><section id="b">2</section>\n'
SEALED = sealed(PAGE, KEY)


@settings(derandomize=True, max_examples=500, deadline=None)
@given(st.integers(0, len(SEALED)), st.integers(0, 3), st.binary(max_size=3) | st.just(b'<section id="'))
def test_no_edit_gets_past_the_seal(at, length, new):
    assert unsealed(SEALED, public_key(KEY)) == PAGE
    if (edited := SEALED[:at] + new + SEALED[at + length :]) != SEALED:
        with pytest.raises(Refused):
            unsealed(edited, public_key(KEY))


@pytest.mark.parametrize(
    ("move", "gap"),
    [
        (lambda _: edit("fleet.csv", ",30,", ",6,"), "its budget is now 6"),
        (lambda _: edit("fleet.csv", "127.9.2.6", "127.9.2.7"), "changed since its epoch 1: moved f"),
        (lambda _: edit("fleet.csv", "1 liar", "1 crash"), "its fault model is now crash:1"),
        (lambda _: edit("fleet.csv", "North", "South"), "it has not been rolled out"),
        (lambda _: edit("fleet.csv", "Moor", "Weir"), "no longer in the inventory"),
        (lambda _: edit("fleet.csv", "127.9.1.1", "TBD"), "row 2 has no address"),
        (lambda desk: setattr(desk, "standing", "withdrawn"), "disputed or withdrawn"),
        (lambda desk: setattr(desk, "standing", "unconfirmed"), "the ledger has no proof"),
        (lambda _: Path("out/moor/record-1.json").unlink(), "no record of a confirmed live run"),
        (lambda _: edit("out/north/record-1.json", '"key": "', '"key": "0'), "no record of both proofs"),
        (lambda _: edit("out/north/epoch-1/n1/protocol.bundle", "send", "sand"), "it was changed"),
        (lambda _: edit("out/north/epoch-1/n3/protocol.bundle", "send", "sand"), "is unlike the others"),
    ],
)
def test_the_page_and_its_check_name_the_same_gaps(desk, move, gap):
    desk.roll()
    move(desk)
    assert gap in write(desk, code=20) and gap in check(desk, "--prove", code=20)
    assert gap in Path("dossier.html").read_text().partition('id="scope"')[0]


def test_proving_again_catches_a_wrong_protocol_that_was_signed(desk, monkeypatch):
    def pass_anything(text, models):
        one = found(text, 4, "crash:1")
        return Bundle(text, 4, (Proof("crash:1", one.key, one.messages, one.steps),))

    monkeypatch.setattr(trust, "prove_text", pass_anything)
    monkeypatch.setattr(stand_in, "source", lambda _: NO_RELAYS)
    desk.roll()
    write(desk)
    assert "on the signer's word" in check(desk)
    assert "violates totality" in check(desk, "--prove", code=10)


def test_a_dossier_that_an_assessor_has_kept_is_still_checked(desk, monkeypatch):
    kept = Path(__file__).parents[2] / "data/dossiers"
    Path("dossier.html").write_bytes(lzma.decompress((kept / "0.6.0.html.xz").read_bytes()))
    said = check(desk, key=(key := str(kept / "0.6.0.pub")), code=20)
    assert said.count("its live run is from release 0.6.0 or earlier") == 2
    monkeypatch.setattr("rbfoundry.api.LiveRun.is_outdated", False)  # It has no other gap.
    said = check(desk, "--prove", key=key, code=20)
    assert "2 of 2 groups, but the page is in doubt" in said and "Check it with release 0.6.0" in said
