"""What a task reads does not grow with the ledger, and its worker still prices all that the atlas holds."""

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.atlas import starts
from rbfoundry.catalog.records import encode
from rbfoundry.core.model import Model
from rbfoundry.worker import pricing
from tests.catalog.bench import proved
from tests.coordinator.for_networks import (
    DEAR,
    GOOD,
    SPREAD,
    UNEVEN,
    Networked,
    everywhere,
    hold,
    price,
    tariff,
)

LIAR = Model(8, liars=1)


def texts_read(world):
    groups, world.groups = world.groups, []
    return sorted(one.source for group in groups for one in (*group.plans.values(), *group.protocols) if one)


def test_a_task_reads_a_protocol_once_for_all_its_origins():
    world = Networked(workers=1)
    assert world.offer(proved(GOOD, LIAR)).proven
    world.search("r", network=UNEVEN, seconds=0)
    assert len(world.groups[0].hints) > 2
    assert texts_read(world) == [GOOD]


def test_a_worker_reads_and_parses_only_the_texts_that_are_new_to_it(monkeypatch):
    monkeypatch.setattr(starts, "PAGE_CHARACTERS", 4 * starts.TEXT_CHARACTERS)
    world, old = Networked(workers=1), sorted(f"# {number}\n{DEAR}" for number in range(20))
    for text in old[:10]:
        assert world.offer(proved(text, LIAR)).proven
    for text in old[10:]:
        hold(world, text, ranks=SPREAD)
    world.search("first", tariff(30), seconds=0)
    world.run(5)
    assert len(world.groups) > 4 and texts_read(world) == old
    world.search("second", tariff(31), seconds=0)
    world.run(5)
    texts_read(world)

    parsed, traffic = [], pricing.traffic
    monkeypatch.setattr(pricing, "traffic", lambda protocol: parsed.append(protocol) or traffic(protocol))
    assert world.offer(proved(GOOD, LIAR)).proven
    world.search("third", seconds=0)
    world.run(5)
    assert len(world.groups) == len(parsed) == 1 and texts_read(world) == [GOOD]
    assert world.prices("third") == everywhere(price(GOOD))


def test_a_reply_is_no_larger_for_the_protocols_that_its_worker_has():
    world = Networked(workers=0)
    world.stamp = world.do(c.Join("w0", "life"))
    world.search("r", network=UNEVEN)
    problems, sizes = tuple(world.ask(c.GetGroup("r")).fronts), set()
    for number in range(10):
        assert world.offer(proved(f"# {number}\n{GOOD}", LIAR)).proven
        whole = world.ask(c.GetGroup("r", problems))
        assert len(whole.protocols) == 1 + number
        query = c.GetGroup("r", problems, whole.lineage, protocols={8: whole.last_protocol})
        sizes.add(len(encode(world.ask(query))))
    assert len(sizes) == 1


def test_a_worker_forgets_a_protocol_once_it_is_disputed():
    world, good = Networked(workers=1), proved(GOOD, LIAR)
    world.offer(good), world.offer(proved(DEAR, LIAR))
    world.search("first", tariff(30), seconds=0)
    world.run(5)
    world.groups.clear(), world.chosen.clear()
    world.live(good.verdict.key, "violated")
    world.search("second", seconds=0)
    world.run(5)
    assert texts_read(world) == [DEAR] and len(world.chosen) == 1
    assert world.prices("second") == everywhere(price(DEAR))
