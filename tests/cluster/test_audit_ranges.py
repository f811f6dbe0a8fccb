"""How an audit is cut for the workers."""

from itertools import pairwise

from rbfoundry.api import Audit
from rbfoundry.catalog.records import BACKGROUND_AUDIT
from rbfoundry.cluster.backlog import _Cutter


def ranges(audit):
    return [(job.start, job.end) for job in iter(_Cutter(audit).cut, None)]


def test_ranges_cover_the_audit_and_shorten_toward_its_end():
    cut = ranges(Audit("a", 20_000))
    assert (cut[0], cut[-1][1]) == ((0, 64), 20_000)
    assert all(one[1] == other[0] for one, other in pairwise(cut))
    assert max(end - start for start, end in cut[-64:]) == 8


def test_a_new_coordinator_cuts_the_ranges_that_are_under_way():
    cut = ranges(Audit("a", 5000))
    assert ranges(Audit("a", 5000, audited=cut[40][0])) == cut[40:]


def test_idle_workers_keep_to_long_ranges():
    assert ranges(Audit(BACKGROUND_AUDIT, 100)) == [(0, 64), (64, 100)]
