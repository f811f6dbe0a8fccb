"""Sharded checks under repeated losses, and the life of their checkpoints."""

import asyncio
import logging
import math
import os
import shutil
from contextlib import closing
from functools import partial
from itertools import cycle
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from rbfoundry.catalog import commands as c
from rbfoundry.check import check
from rbfoundry.check.store import NO_MEMORY
from rbfoundry.cluster.messages import CountHosts
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Outcome, Reason
from rbfoundry.language.parse import parse
from rbfoundry.net.credentials import Credentials, Role, ensure_credentials
from rbfoundry.shard.messages import Timing
from rbfoundry.shard.progress import Progress
from rbfoundry.worker import proving
from rbfoundry.worker.offload import Offload
from rbfoundry.worker.shards.disk import Folder
from rbfoundry.worker.shards.host import ShardHost
from testbed.known import source
from testbed.shard.mortal import counted
from testbed.shard.simulator import SAVING_OFTEN
from testbed.shard.spaces import GRAPH
from testbed.shard.storm import totals
from tests.coordinator.for_sizes import ADA, Lending
from tests.open_bugs import expect, open_bug
from tests.shard.runs import run_until


@pytest.mark.parametrize("seed", range(3))
def test_a_check_with_thick_borders_ends_while_workers_die_in_silence_twice_as_often_as_is_noticed(seed):
    def strike():
        world.kill(victim := next(victims))
        world.after(1.2 * timing.silence, partial(world.restart, victim))
        world.after(timing.silence / 2, strike)

    timing = Timing(silence=2.0, gather=0.3, resend=0.4, abandon=20.0, save=0.2)
    calm, world = (counted(GRAPH, 6, seed=seed, slice_states=2, timing=timing) for _ in range(2))
    expected, victims = totals(calm.run().accounts), cycle(world.addresses)
    world.when(lambda: world.stored > expected[2][0] / 2, strike)
    while world.director.ending is None:
        assert world.director.progress().fenced < 12, "it does not end"
        world.step()
    assert world.director.progress().fenced > 2 and totals(world.run().accounts) == expected


def test_a_director_that_has_fenced_living_workers_in_haste_becomes_patient_again():
    def stall():
        world.pause(world.random.choice(world.addresses), 0.6 * SAVING_OFTEN.silence)
        world.after(SAVING_OFTEN.silence, stall)

    world = counted(GRAPH, 6, slice_states=1, timing=SAVING_OFTEN)
    for victim in world.addresses[:2]:
        world.after(0.1, partial(world.kill, victim))
    world.after(0.7, stall)
    assert world.run().outcome is Outcome.VERIFIED and 2 < world.director.progress().fenced <= 5


def test_progress_counts_a_range_that_has_moved_only_once():
    world = counted(GRAPH, 3, slice_states=1, timing=SAVING_OFTEN)
    while world.stored < 1500:
        world.step()
    plan, giver = world.director.plan, world.director.plan.members[0]
    world.pause(giver.address, SAVING_OFTEN.silence / 2)
    backups = plan.backup_incarnations()
    world.move({index: backups[index] for index in plan.ranges_of(giver.incarnation)})
    most = 0
    while world.director.ending is None:
        world.step()
        most = max(most, world.director.progress().states)
    assert most == world.run().states


@open_bug("frequent-losses-stall-a-check")
def test_a_check_ends_although_a_worker_dies_in_silence_before_the_last_loss_is_noticed():
    def strike():
        world.kill(victim := next(victims))
        world.after(1.2 * SAVING_OFTEN.silence, partial(world.restart, victim))
        world.after(SAVING_OFTEN.silence / 2, strike)

    calm, world = (counted(GRAPH, 6, slice_states=1, timing=SAVING_OFTEN) for _ in range(2))
    states, victims = calm.run().states, cycle(world.addresses)
    world.when(lambda: world.stored > states / 2, strike)
    while world.director.ending is None and world.now < 4 * calm.now:
        world.step()
    assert world.director.progress().fenced > 5
    expect(world.director.ending, f"no end in {world.now:.0f} s, after {world.expanded} of {states} states")
    assert world.run().outcome is Outcome.VERIFIED


def test_a_check_that_is_too_large_ends_although_a_host_never_stays(monkeypatch):
    class OneShort:
        """Stands in for the coordinator and four hosts, of which the first has its shard port closed."""

        tries = 0

        async def call(self, ask, *_):
            return 4 if isinstance(ask, CountHosts) else list("abcd"[: ask.most])

        async def check(self, hosts, protocol, model, *, progress, **_):
            self.tries += 1
            assert self.tries < 100, "it has filled the same three shards 99 times"
            progress(Progress(shards=3, stayed=tuple("bcd")))
            return verdict.doubted(Reason.MEMORY_LIMIT, "")

    model, cluster = Model(4, liars=1), OneShort()
    verdict = check(parse(source("bracha"), model), model)
    monkeypatch.setattr(proving, "RETRY_SECONDS", 0)
    prover = proving.Prover("worker", cluster, cluster, Offload())
    assert asyncio.run(prover.evidence(source("bracha"), model, None, shards=4)).verdict.outcome != "failed"


@pytest.mark.parametrize(("reduce", "n"), [(Reduction.PLACEMENTS, 7), (Reduction.ORDER, 11)])
async def test_a_host_that_stands_in_for_others_holds_their_states_in_files(tmp_path, monkeypatch, reduce, n):
    ensure_credentials(tmp_path / "credentials")
    protocol = parse(source("bracha"), model := Model(n, liars=2))
    credentials, timing = Credentials(tmp_path / "credentials", Role.WORKER), Timing(gather=30.0)
    with closing(ShardHost(credentials, max_bytes=1 << 20, timing=timing, folder=tmp_path / "w")) as host:
        direct = partial(host.check, [await host.start()], protocol, model, reduce=reduce)
        assert (await direct()).reason is Reason.MEMORY_LIMIT
        verdict = await direct(stands_for=64)
        assert (verdict.outcome, verdict.states) == ("verified", check(protocol, model, reduce=reduce).states)
        host.drop(host.shard[0])
        host.drop("")
        assert str(tmp_path) not in Path("/proc/self/maps").read_text()
        monkeypatch.setattr(shutil, "disk_usage", Mock(return_value=Mock(free=0)))
        assert (await direct(stands_for=65)).detail.endswith(NO_MEMORY)


def test_a_director_that_is_lost_before_it_saves_the_verdict_costs_no_second_search():
    world = counted(GRAPH, 3, slice_states=2, timing=SAVING_OFTEN)
    accounts = world.run().accounts
    assert all(map(world.disk, world.addresses))
    for message in world.director.dismiss():
        world.post(*message)
    run_until(world, 0.1)
    world.kill(world.director_address)
    world.expanded = 0
    world.start_director()
    assert world.run().states == accounts.states
    assert world.expanded < accounts.states / 2, f"{world.expanded} of {accounts.states} expanded again"


def test_a_worker_that_has_moved_to_another_check_drops_the_checkpoints_of_both(tmp_path):
    def run_and_obey():
        for _ in range(10):
            world.run(1)
            for subject in world.orders["w0"].erase:
                host.erase(subject)

    world = Lending(1)
    world.check("first"), world.check("second")
    for name in "first", "second":
        Folder(tmp_path, 1000).open(name, name).write("0.body", 0, b"x")
    host, poll = ShardHost(Mock(), folder=tmp_path), world.poll
    world.poll = lambda *arguments: replace(poll(*arguments), checkpoints=host.checkpoints)
    world.shards["w0"] = "second"
    for name, left in ("first", ["second"]), ("second", []):
        run_and_obey()
        assert name in os.listdir(tmp_path)
        world.do(c.CancelCheck(name, ADA))
        run_and_obey()
        assert os.listdir(tmp_path) == left


@pytest.mark.parametrize(
    "job", ["", "prove/", "prove/byzantine:1/0", "prove/byzantine:1/00/", "prove/\0/x/y"]
)
def test_checkpoints_whose_job_is_damaged_are_erased(job):
    world = Lending(1)
    world.scheduler.hosting.inherits_until, poll = math.inf, world.poll
    world.poll = lambda *arguments: replace(poll(*arguments), checkpoints={"subject": job})
    world.run(2)
    assert world.orders["w0"].erase == ("subject",)


async def test_a_worker_that_can_save_no_checkpoint_says_so(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(shutil, "disk_usage", disk_usage := Mock(return_value=Mock(free=0)))
    ensure_credentials(tmp_path / "credentials")
    model, timing = Model(7, liars=1), Timing(gather=30.0, save=0.0)
    credentials = Credentials(tmp_path / "credentials", Role.WORKER)
    with closing(ShardHost(credentials, timing=timing, folder=tmp_path / "shards")) as host:
        hosts = [await host.start()]
        verdict = await host.check(hosts, parse(source("bracha"), model), model, reduce=Reduction.ORDER)
    assert verdict.outcome is Outcome.VERIFIED and disk_usage.called
    warnings = [record.getMessage() for record in caplog.records if record.levelno >= logging.WARNING]
    assert any("checkpoint" in warning for warning in warnings), f"its warnings are {warnings}"
