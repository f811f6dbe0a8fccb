"""Plans that teach a learner their shapes."""

from functools import cache

from msgspec.structs import replace

from rbfoundry.catalog import commands as c
from rbfoundry.search.plans.shapes.library import shipped
from rbfoundry.search.plans.shapes.ranker import FEATURES
from rbfoundry.search.plans.shapes.shape import Lesson, Note, unpacked_shape
from tests.catalog.bench import altered
from tests.catalog.plans import proved

SHELVES = "byzantine:1", "byzantine:2"


@cache
def a_plan():
    return proved(note=b"").verdict


def plan(draw, shelf=None, races=None):
    """A proven plan under a new key, whose note has a new shape."""
    shape = unpacked_shape(draw.choice(shipped().shelf(SHELVES[0]).entries).shape)
    lesson = Lesson(0, tuple(draw.random() for _ in FEATURES), draw.random())
    own = Note(
        shelf or draw.choice(SHELVES),
        replace(shape, slowness=15),
        b"",
        (lesson,),
        races=races or (draw.uniform(-2, 2),),
    )
    return replace(altered(a_plan(), key=draw.randbytes(32).hex()), note=own.to_bytes())


def dispute(bench, position):
    bench.do(
        c.SaveAudit(bench.stamp, "background", position, position + 1, (c.Finding(position, flaw="no"),))
    )
