"""A lost folder must not pass for a new member's."""

import pytest

from testbed.controller.designs import DESIGNS, EAGER, Design
from testbed.controller.world import World


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/lost-folder-looks-new.md")
def test_a_peer_that_lost_its_folder_cannot_show_that_a_key_is_new(monkeypatch):
    monkeypatch.setitem(DESIGNS, "2-of-5", Design(5, (EAGER,), ("crash:2",)))
    world = World()
    world.certify("2-of-5", "abcde")
    world.start("abc")
    world.send("a", gap=10, confirm=True)
    world.cut("c")
    for label in "ab":
        world.lose_folder(label)
    world.start("bdea")
    world.send("a", gap=30)
    assert world.got("d") == []
