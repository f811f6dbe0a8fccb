"""Which tokens open a cluster, and which ids name one."""

import hmac
from pathlib import Path

import pytest

from rbfoundry.access import endpoints, recall, remember
from rbfoundry.api import Engineer, Unauthorized
from rbfoundry.cli.commands.cluster.token import command
from rbfoundry.client import Client
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.storage.folder import new_origin, write_name
from rbfoundry.net.credentials import ensure_credentials
from rbfoundry.net.tokens import Tokens, _signature, token_id


def test_only_a_token_issued_since_the_restore_is_accepted(tmp_path):
    ensure_credentials(tmp_path / "credentials")
    tokens, ada = Tokens(tmp_path / "credentials"), Engineer("ada")
    claim = "rbf1~ada~engineer~0123456789ab"
    old = [tokens.issue(ada, "old"), tokens.issue(ada, "_1"), f"{claim}~{_signature(tokens._key, claim)}"]
    new = tokens.issue(ada, "new")
    assert tokens.holder(new, restored_as="new") == ada
    for token in old:
        assert tokens.holder(token) == ada
        with pytest.raises(Unauthorized, match="the ledger was restored"):
            tokens.holder(token, restored_as="new")
        with pytest.raises(Unauthorized, match="revoked"):
            tokens.holder(token, {token_id(token)})
    with pytest.raises(Unauthorized, match="not one of this cluster's"):
        tokens.holder(old[0].replace(old[0].split("~")[4], new.split("~")[4]), restored_as="new")


@pytest.mark.parametrize("copy", [bytes.rstrip, lambda pem: pem.replace(b"\n", b"\r\n")])
def test_a_copy_of_the_certificate_with_other_white_space_takes_the_same_tokens(tmp_path, copy):
    ensure_credentials(folder := tmp_path / "credentials")
    file, ada, claim = folder / "coordinator.pem", Engineer("ada"), "rbf2~ada~engineer~0123456789ab~"
    issued = file.read_bytes()
    tokens = [Tokens(folder).issue(ada, "a")]
    for saved in (issued, copy(issued)):  # as 0.4.0 signed them
        key = hmac.digest(saved, b"engineers' tokens", "sha256")
        tokens.append(f"{claim}~{hmac.new(key, claim.encode(), 'sha256').hexdigest()[:32]}")
    file.write_bytes(copy(issued))
    assert [Tokens(folder).holder(token) for token in tokens] == [ada] * 3


def test_a_mistyped_id_is_refused(tmp_path):
    ensure_credentials(folder := tmp_path / "credentials")
    identity = token_id(Tokens(folder).issue(Engineer("ada"), "a"))
    mistyped = identity[:-1] + "01"[identity[-1] == "0"]
    with pytest.raises(InputError, match="none of this cluster's tokens"):
        command.main(["--revoke", mistyped, "--data", str(tmp_path)], standalone_mode=False)
    assert Tokens(folder).require_own(identity)
    assert not Tokens(folder).require_own("0123456789ab")


def test_the_first_twelve_digits_of_an_id_revoke_its_token(tmp_path):
    ensure_credentials(tmp_path / "credentials")
    tokens = Tokens(tmp_path / "credentials")
    token = tokens.issue(Engineer("ada"), "a")
    with pytest.raises(Unauthorized, match="revoked"):
        tokens.holder(token, {token_id(token)[:12]})


def test_a_token_that_names_a_ledger_opens_no_other(tmp_path):
    ensure_credentials(tmp_path / "credentials")
    tokens, ada = Tokens(tmp_path / "credentials"), Engineer("ada")
    token = tokens.issue(ada, "first")
    assert tokens.holder(token, ledger="first") == ada
    with pytest.raises(InputError, match="no ledger is named"):
        tokens.issue(ada)
    write_name(tmp_path / "credentials", "first")
    assert tokens.holder(tokens.issue(ada), ledger="first") == ada
    with pytest.raises(Unauthorized, match="another ledger"):
        tokens.holder(token, ledger="second")


def test_a_revoked_token_that_names_no_ledger_opens_no_later_one(tmp_path):
    ensure_credentials(tmp_path / "credentials")
    tokens, eve = Tokens(tmp_path / "credentials"), Engineer("eve")
    first, token, second = "1-ab", tokens.issue(eve, "_2"), "3-ab"  # as 0.7.0 made them
    claim = f"rbf2~eve~engineer~{token_id(token)}~"
    of_060 = f"{claim}~{_signature(tokens._key, claim)}"
    assert tokens.holder(token, ledger=first) == eve
    for one in token, of_060:
        assert tokens.holder(one, ledger="0123456789abcdef") == eve
        for later in second, new_origin():
            with pytest.raises(Unauthorized, match="before the ledger was made"):
                tokens.holder(one, ledger=later)


def test_a_login_outlasts_its_authoritys_file(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    (authority := tmp_path / "authority.pem").write_text("certificate")
    remember("127.0.0.1:1", "token", authority)
    authority.unlink()
    assert Path(recall(endpoints("127.0.0.1:1")).ca_file).read_text() == "certificate"


def test_a_login_follows_an_authority_that_is_renewed_in_place(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    (authority := tmp_path / "authority.pem").write_text("certificate")
    remember("127.0.0.1:1", "token", authority)
    authority.write_text("renewed")
    for token, expected in ("token", "certificate"), ("new token", "renewed"):
        with Client("http://127.0.0.1:1", token) as client:
            remember("127.0.0.1:1", token, client.ca_file)
        assert Path(recall(endpoints("127.0.0.1:1")).ca_file).read_text() == expected
