from hypothesis import given
from hypothesis import strategies as st

from rbfoundry.shard.frontier import Frontier


@given(st.integers(0, 30), st.lists(st.tuples(st.integers(0, 20), st.integers(1, 9))))
def test_it_takes_what_a_plain_list_would(reserve, turns):
    frontier, waiting, end = Frontier(reserve), [], 0
    for arrivals, most in turns:
        waiting += range(end, end + arrivals)
        end += arrivals
        if arrivals:
            frontier.add(range(end - arrivals, end))
        if waiting:
            taken = list(frontier.take(most))
            assert 1 <= len(taken) <= most
            assert taken == (waiting[-len(taken) :] if len(waiting) > reserve else waiting[: len(taken)])
            waiting = [position for position in waiting if position not in taken]
        assert len(frontier) == len(waiting)
