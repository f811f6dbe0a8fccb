"""A restored cluster, with the credentials of the old one."""

import json
import shutil
import time
from contextlib import closing

import pytest

from rbfoundry import api
from rbfoundry.client import Client
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage.restore import verify
from rbfoundry.ledger.storage.volume import Volume
from rbfoundry.replica import admin
from tests.chaos.runs import rbfoundry_command
from tests.ledger.replicas import run


def up(data) -> list[str]:
    return json.loads(run("up", "--data", data, "--port", 0, "--workers", 1, "--json"))["addresses"]


def test_no_token_from_before_a_restore_opens_the_ledger(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    old, new = tmp_path / "old", tmp_path / "new"
    try:
        addresses = up(old)
        revoked, kept = (run("token", name, "--data", old) for name in ("ada", "bob"))
        with Client(addresses, revoked) as client:
            client.submit(api.Question(4, ("crash:1",), 1), "asked")
        run("ledger", "backup", tmp_path / "backup", "--data", old)
        run("token", "--revoke", revoked, "--data", old)
        run("down", "--data", old)

        with monkeypatch.context() as behind:  # The restoring machine's clock is a day behind the issuer's.
            behind.setattr(time, "time", lambda now=time.time: now() - 86_400)
            admin.restore(tmp_path / "backup", new)
        run("ledger", "restore", tmp_path / "backup", "--data", twin := tmp_path / "twin")
        of_a_twin = run("token", "ada", "--data", twin, "--credentials", old / "credentials")
        of_the_old_name = run("token", "ada", "--credentials", old / "credentials")
        shutil.copytree(old / "credentials", new / "credentials")
        addresses = up(new)
        for token in (revoked, kept, of_a_twin, of_the_old_name):
            with (
                Client(addresses, token) as client,
                pytest.raises(api.Unauthorized, match=r"restored|another ledger"),
            ):
                client.requests()
        afar = run("token", "ada", "--credentials", new / "credentials")
        for token in (run("token", "ada", "--data", new), afar):
            with Client(addresses, token) as client:
                assert [request.id for request in client.requests()] == ["asked"]
        assert "asked" in run("requests", "--find", "asked", "--json", "--data", new)
    finally:
        for data in (old, new):
            rbfoundry_command("down", "--data", data)


@pytest.mark.parametrize("is_floor_lost", [False, True])
def test_a_set_aside_folder_that_gave_up_its_room_is_not_restored_as_an_empty_ledger(tmp_path, is_floor_lost):
    """A power cut may leave `floor` as it was half a minute before."""
    with closing(Volume(folder := layout.format_ledger(tmp_path / "data")[0])) as volume:
        volume.settle()
    verify(folder, last_entry=b"")
    if is_floor_lost:
        layout.write_floor(folder, 0)
    aside = layout.set_aside(folder, "it is damaged", may_yield=True)
    for file in layout.dispensable(folder, volume.meta.identity):
        file.unlink()
    with pytest.raises(InputError, match="cannot be restored"):
        admin.restore(aside, tmp_path / "new")
