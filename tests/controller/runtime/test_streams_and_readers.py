"""Open bugs in how `send_all` reads an iterator, and in how readers share the bookmark."""

import asyncio
import queue

import pytest

from rbfoundry.controller import client
from rbfoundry.controller.bookmark import Bookmark
from tests.controller.runtime.pair import Pair


def open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


@open_bug("confirmation-is-withheld")
async def test_a_slow_confirmation_is_yielded_while_the_source_is_empty(tmp_path, monkeypatch):
    monkeypatch.setattr(client, "_CONFIRMING_SECONDS", 0)
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start")
        commands = queue.Queue()
        commands.put(b"OPEN")
        stream = pair.client.send_all(iter(commands.get, None), confirm=True)
        await asyncio.to_thread(next, stream)
        confirmation = asyncio.create_task(asyncio.to_thread(next, stream))
        await asyncio.to_thread(pair.client.send, b"later", confirm=True)
        done, _ = await asyncio.wait([confirmation], timeout=1)
        commands.put(None)
        await confirmation
    assert done


@open_bug("break-takes-other-readers-place")
def test_a_reader_that_begins_before_its_last_loop_is_closed_keeps_the_slowest_place():
    bookmark = Bookmark(int, (saved := []).append)
    with bookmark.held(False) as quick:
        with bookmark.held(False) as slow:
            quick.is_relieved = False  # it has been given an event
            bookmark.move(1, slow)
            bookmark.move(5, quick)
        with bookmark.held(False) as again:
            bookmark.move(6, again)
    assert max(saved) == 1


@open_bug("ended-reader-pins-bookmark")
def test_a_reader_that_never_returns_does_not_hold_the_bookmark_for_good():
    bookmark = Bookmark(int, (saved := []).append)
    with bookmark.held(False) as main, bookmark.held(False) as once:
        main.is_relieved = False  # it has been given an event
        bookmark.move(1, main)
        bookmark.move(1, once)
    for position in range(2, 10):
        with bookmark.held(False) as main:
            bookmark.move(position, main)
    assert saved[-1] == 9
