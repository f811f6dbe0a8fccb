import pytest

from rbfoundry.cli.fleet import inventories


@pytest.fixture(autouse=True)
def every_group_is_in_service(monkeypatch):
    """Stands for a mapping file that confirms each group. `test_confirming.py` does without it."""
    monkeypatch.setattr(inventories, "for_signing", lambda inventory, *_: inventory)
