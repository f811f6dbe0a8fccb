import pytest

from testbed.migrating import raise_disk_format


@pytest.fixture(autouse=True)
def on_the_new_format(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    raise_disk_format(monkeypatch.setattr)
