"""Sharded checks on real processes and sockets, with real signals."""

import asyncio
import json
import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import closing

import psutil
import pytest
import uvloop

from rbfoundry.check import check
from rbfoundry.check.space import Space
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Outcome, Reason
from rbfoundry.language.parse import parse
from rbfoundry.shard.job import draft_job, open_space
from rbfoundry.shard.messages import Timing
from rbfoundry.shard.start import Start
from rbfoundry.worker.shards.host import ShardHost
from rbfoundry.worker.shards.local import check_sharded
from rbfoundry.worker.shards.pool import local_pool
from testbed.check.sharp import hard_case
from testbed.known import DATA, source
from testbed.shard.spaces import hasty
from testbed.shard.storm import totals

pytestmark = pytest.mark.slow

TIMING = Timing(silence=2.0, gather=30.0, resend=0.5)
SMALL = Model.parse(6, "byzantine:1")
LARGE = Model.parse(13, "byzantine:2")


def bracha(model):
    return parse(source("bracha"), model)


@pytest.fixture(scope="module")
def large_alone():
    return check(bracha(LARGE), LARGE, reduce=Reduction.ORDER)


@pytest.mark.parametrize("shards", [1, 4, 32])
def test_any_number_of_processes_counts_the_same(shards):
    alone = check(bracha(SMALL), SMALL, reduce=Reduction.PLACEMENTS)
    verdict = check_sharded(bracha(SMALL), SMALL, shards=shards, reduce=Reduction.PLACEMENTS)
    assert verdict.outcome is Outcome.VERIFIED, verdict.detail
    assert totals(verdict.accounts) == totals(alone.accounts)
    assert verdict.flaw(bracha(SMALL)) is None


@pytest.mark.parametrize("shards", [1, 3])
def test_shards_ask_in_the_order_that_one_process_chooses(shards):
    model = Model.parse(16, "byzantine:2")
    protocol = parse(hard_case("irregular-n16"), model)
    assert any(Space(protocol, model).orders)
    verdict = check_sharded(protocol, model, shards=shards)
    assert verdict.outcome is Outcome.VERIFIED, verdict.detail
    assert totals(verdict.accounts) == totals(check(protocol, model).accounts)


def test_a_rare_violation_gives_a_trace_that_replays_on_the_callers_protocol(monkeypatch):
    monkeypatch.setattr("rbfoundry.shard.start.FIRST_LOOK_STATES", 0)
    model = Model.parse(5, "byzantine:1")
    protocol = parse(hasty(5), model)
    verdict = check_sharded(protocol, model, shards=3, reduce=Reduction.PLACEMENTS)
    assert verdict.outcome is Outcome.FAILED
    assert verdict.flaw(protocol) is None


def test_a_violation_that_one_process_meets_at_once_costs_shards_no_more_states():
    model = Model.parse(18, "byzantine:2")
    protocol = parse(source("wrong-echo-quorum"), model)
    alone = check(protocol, model, reduce=Reduction.ORDER)
    assert alone.outcome is Outcome.FAILED
    assert check_sharded(protocol, model, shards=2, reduce=Reduction.ORDER, max_states=alone.states) == alone


def test_shards_that_reach_their_limit_fail_what_one_process_fails(monkeypatch):
    monkeypatch.setattr("rbfoundry.shard.start.FIRST_LOOK_STATES", 0)
    test_a_violation_that_one_process_meets_at_once_costs_shards_no_more_states()


def test_shards_that_run_out_of_time_fail_what_one_process_fails(monkeypatch):
    """The only shard is paused, so it would use up any time."""
    monkeypatch.setattr("rbfoundry.shard.start.FIRST_LOOK_STATES", 0)
    model = Model.parse(18, "byzantine:2")
    protocol = parse(source("wrong-echo-quorum"), model)
    with local_pool(1, 1 << 30, TIMING) as pool:
        os.kill(*pool.pids.values(), signal.SIGSTOP)
        verdict = pool.check(protocol, model, reduce=Reduction.ORDER, seconds=30)
    assert verdict == check(protocol, model, reduce=Reduction.ORDER)
    assert verdict.outcome is Outcome.FAILED


def test_a_short_file_with_long_names_and_many_actions_a_line_is_not_too_long():
    names = [f"{'feeder_bay_controller' * 60}_{rank}" for rank in range(3)]
    text = "protocol flood\n" + "".join(f"role {name} = 1\n" for name in names)
    text += "on broadcast: send M to all\non M from all: send M to all, deliver\n"
    trigger = " and ".join(f"M from {names[index % 3]}+{names[index % 2]}" for index in range(8))
    text += f"on {trigger}: {', '.join(f'send A{kind} to {name}' for kind in range(15) for name in names)}"
    model = Model.parse(4, "crash:1")
    assert check_sharded(parse(text, model), model, shards=2).outcome is Outcome.VERIFIED


def test_a_space_that_is_refused_is_too_large_and_not_lost():
    model = Model.parse(32, "byzantine:2")
    assert check_sharded(bracha(model), model, shards=1, reduce=Reduction.NONE).reason is Reason.TOO_LARGE


def test_a_host_builds_its_space_off_its_loop(monkeypatch):
    threads = []

    def noting(job):
        threads.append(threading.current_thread())
        return open_space(job)

    async def check_alone(pool):
        host = ShardHost(pool.credentials, timing=TIMING)
        try:
            return await host.check([await host.start()], bracha(SMALL), SMALL)
        finally:
            host.close()

    monkeypatch.setattr("rbfoundry.worker.shards.host.open_space", noting)
    with local_pool(1, 1 << 30, TIMING) as pool:
        assert uvloop.run(check_alone(pool)).outcome is Outcome.VERIFIED
    assert threads and threading.main_thread() not in threads


def test_a_host_takes_no_shard_of_a_dropped_check_until_that_is_allowed_again():
    impatient = Timing(silence=2.0, gather=0.5, resend=0.1, abandon=2.0)

    async def direct(pool, address, timing):
        with closing(ShardHost(pool.credentials, timing=timing)) as director:
            await director.start()
            return await director.check([address], bracha(SMALL), SMALL, owner="k")

    async def main(pool):
        with closing(ShardHost(pool.credentials, timing=TIMING)) as host:
            host.drop(draft_job(bracha(SMALL), SMALL, Reduction.FULL, "k").subject)
            assert (await direct(pool, await host.start(), impatient)).reason is Reason.LOST
            host.drop("")
            assert (await direct(pool, host.address, TIMING)).outcome is Outcome.VERIFIED

    with local_pool(1, 1 << 30, TIMING) as pool:
        uvloop.run(main(pool))


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_killed_or_paused_process_changes_no_tally(fault, large_alone):
    seen = []
    with local_pool(4, 1 << 30, TIMING) as pool:
        victim = list(pool.pids.values())[1]

        def strike_then_wake(progress):
            if progress.states and not any(earlier.states for earlier in seen):
                os.kill(victim, fault)
            if progress.fenced:
                os.kill(victim, signal.SIGCONT)
            seen.append(progress)

        verdict = pool.check(bracha(LARGE), LARGE, reduce=Reduction.ORDER, progress=strike_then_wake)
    assert verdict.outcome is Outcome.VERIFIED, verdict.detail
    assert totals(verdict.accounts) == totals(large_alone.accounts)
    assert seen[-1].fenced >= 1


def test_a_second_director_finishes_what_a_lost_one_began(large_alone, monkeypatch):
    splits, direct_from = [], ShardHost._direct

    def noting_the_split(host, start, *rest):
        splits.append(start.split)
        return direct_from(host, start, *rest)

    monkeypatch.setattr(ShardHost, "_direct", noting_the_split)

    async def never_prepare(name, compute, kind):
        """Choosing the orders again could take longer than the shards wait."""
        await asyncio.sleep(600 if kind is Start else 0)
        return compute()

    async def direct(pool, progress, **more):
        host = ShardHost(pool.credentials, timing=TIMING)
        await host.start()
        try:
            options = {"reduce": Reduction.ORDER, "progress": progress, **more}
            return await host.check(list(pool.pids), bracha(LARGE), LARGE, **options)
        finally:
            host.close()

    async def hand_over(pool):
        first = asyncio.create_task(direct(pool, lambda progress: progress.states and first.cancel()))
        await asyncio.wait([first])
        assert first.cancelled()
        return await asyncio.wait_for(direct(pool, None, apart=never_prepare), 300)

    with local_pool(3, 1 << 30, TIMING) as pool:
        verdict = uvloop.run(hand_over(pool))
    assert totals(verdict.accounts) == totals(large_alone.accounts)
    assert splits[0].key and splits == [splits[0]] * 2  # A further try needs no more memory than the first.


def test_a_later_appointment_outranks_an_earlier_one_whatever_their_clocks_say(monkeypatch):
    async def identity(pool, appointment, clock):
        monkeypatch.setattr(time, "time_ns", lambda: clock)
        host = ShardHost(pool.credentials, timing=TIMING)
        checking = asyncio.create_task(host.check([], bracha(LARGE), LARGE, appointment=appointment))
        while not host._directors:
            assert not checking.done()
            await asyncio.sleep(0.01)
        checking.cancel()
        return next(iter(host._directors.values()))._epoch.director

    with local_pool(1, 1 << 30, TIMING) as pool:
        assert uvloop.run(identity(pool, 1, 10**18)) < uvloop.run(identity(pool, 2, 10**17))


@pytest.mark.parametrize(
    ("limit", "reason"),
    [
        ({"max_states": 1000}, Reason.STATE_LIMIT),
        ({"max_bytes": 1 << 20}, Reason.MEMORY_LIMIT),
        ({"seconds": 0.01}, Reason.TIME_LIMIT),
    ],
)
def test_a_limit_is_inconclusive(limit, reason):
    assert check_sharded(bracha(LARGE), LARGE, shards=2, reduce=Reduction.ORDER, **limit).reason is reason


def test_too_many_local_shards_are_refused():
    with pytest.raises(InputError, match="--shards is 1000"):
        check_sharded(bracha(SMALL), SMALL, shards=1000)


def command(*options):
    file = str(DATA / "protocols" / "bracha.rbp")
    return [sys.executable, "-m", "rbfoundry", "check", file, "--fault", "byzantine:2", "--json", *options]


def test_the_command_prints_the_same_count_with_shards():
    alone, sharded = (
        json.loads(subprocess.check_output(command("--n", "7", *shards)))
        for shards in ([], ["--shards", "3"])
    )
    assert (sharded["verdict"], sharded["states"], sharded["key"]) == (
        "verified",
        alone["states"],
        alone["key"],
    )


def test_no_shard_outlives_a_killed_command():
    with subprocess.Popen(command("--n", "16", "--reduce", "order", "--shards", "2")) as caller:
        while len(children := psutil.Process(caller.pid).children(recursive=True)) < 3:
            assert caller.poll() is None
            time.sleep(0.02)
        caller.kill()

    def is_running(process):
        try:
            return process.status() != psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return False

    while any(map(is_running, children)):
        time.sleep(0.02)
