"""An engineer whose share is less than one worker still gets turns."""

import pytest

from rbfoundry.coordinator.shares import TURN_SECONDS, Claim, Shares


@pytest.mark.parametrize("workers", [1, 2, 8])
def test_many_origins_get_whole_turns_beside_a_stream_of_short_requests(workers):
    shares, ticks = Shares(), 2000
    shares.put("origins", Claim("origins", frozenset(["ann"]), 9, most=36))
    had = []
    for tick in range(ticks):
        for number in range(6):
            name = f"short {number}"
            shares.put(name, Claim(name, frozenset(["bob"]), 0.05))
        list(shares.balance(workers, tick / 20))
        had.append(sum(count for name, count in shares.given.items() if name.startswith("origin")))
    assert max(had[200:]) == 1
    assert "0" * int(20 * TURN_SECONDS + 10) not in "".join(map(str, had))
    assert "1" * 20 in "".join(map(str, had))


def test_a_moment_with_a_worker_costs_no_turn():
    shares, had = Shares(), ""
    shares.put("origins", Claim("origins", frozenset(["ann"]), 9, most=36))
    for tick in range(2000):
        shares.put("short", Claim("short", frozenset(["bob"]), 0.05) if tick % 20 else None)
        list(shares.balance(1, tick / 20))
        had += str(1 - shares.given["short"])
    assert had.count("1") > len(had) / 5
