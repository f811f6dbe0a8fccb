"""Signing keys with a passphrase. Each command is a process, since one asks for a passphrase only once."""

import base64
import os
import subprocess
import sys

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import (
    BestAvailableEncryption,
    Encoding,
    NoEncryption,
    PrivateFormat,
    load_ssh_private_key,
)

from rbfoundry.controller.certificates.signing_keys import PASSPHRASE, has_passphrase, signing_key
from rbfoundry.controller.keys import public_key
from rbfoundry.core.errors import InputError


def test_a_key_keeps_its_passphrase_in_every_copy_until_it_is_changed(tmp_path):
    def run(*arguments, secret="", typed=""):
        command, env = [sys.executable, "-m", "rbfoundry", *arguments], {"RBFOUNDRY_PASSPHRASE": secret}
        return subprocess.run(command, cwd=tmp_path, env=os.environ | env, input=typed, text=True).returncode

    assert run("keys", "one", "a=127.0.0.1:1", "b=127.0.0.1:2", "--fault", "crash:1", secret="old") == 0
    after = ("keys", "two", "--after", "one/group.json")
    assert [run(*after, secret=secret) for secret in ("", "wrong", "old")] == [2, 2, 0]
    with pytest.raises(TypeError, match="password"):
        load_ssh_private_key((tmp_path / "two/operator.key").read_bytes(), None)
    change = ("passphrase", "two/operator.key")
    assert [run(*change, secret="old", typed=typed) for typed in ("\n", "neü\n")] == [2, 0]
    assert [run(*change, "--remove", secret=secret) for secret in ("old", "neü")] == [2, 0]
    assert run("keys", "three", "--after", "two/group.json") == 0
    assert (tmp_path / "two/operator.key").stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("stored", ["gr\xfcn", "gru\u0308n", "\ufeffgr\xfcn"])
@pytest.mark.parametrize("typed", ["gr\xfcn", "gru\u0308n"])
def test_a_passphrase_opens_its_key_however_it_was_spelled(tmp_path, monkeypatch, stored, typed):
    key, lock = Ed25519PrivateKey.generate(), BestAvailableEncryption(stored.encode())
    (path := tmp_path / "key").write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, lock))
    monkeypatch.setenv(PASSPHRASE, typed)
    assert signing_key(path).public_key() == key.public_key()


def test_a_guess_at_a_passphrase_takes_many_rounds_of_bcrypt(tmp_path):
    signing_key(tmp_path / "key", "six random words")
    data = base64.b64decode("".join((tmp_path / "key").read_text().splitlines()[1:-1]))
    assert int.from_bytes(data.partition(b"bcrypt")[2][24:28]) == 64  # after two lengths and the salt


def test_a_passphrase_that_is_too_long(tmp_path):
    with pytest.raises(InputError, match="1,023 bytes"):
        signing_key(tmp_path / "key", "x" * 1024)


def test_a_key_whose_passphrase_ssh_keygen_has_removed_needs_none(tmp_path, monkeypatch):
    monkeypatch.delenv(PASSPHRASE, raising=False)
    key = signing_key(path := tmp_path / "foundry.key")
    path.write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.OpenSSH, NoEncryption()))
    assert not has_passphrase(path)
    assert public_key(signing_key(path)) == public_key(key)
