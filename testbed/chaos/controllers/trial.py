"""The faults of a group of controllers, and one whole run of them.

Any number may be killed, paused or cut off. At most f lose their disks at once, and only in a group that has
caught up with what was accepted before. The group meets these faults in its first epoch, and again after it
has lost a member and gained a new one. Last, as many members as the model allows are taken over, and attack
while the others are struck. A group on a network must also go on through its worst outages, liars or not.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from random import Random

from rbfoundry.controller.config import Limits, Timing
from rbfoundry.controller.streams.health import OVERDUE, Wait
from testbed.chaos.controllers.group import Group
from testbed.chaos.controllers.liar import ATTACKS
from testbed.chaos.controllers.program import QUIET_SECONDS, Program
from testbed.chaos.controllers.subjects import Subject
from testbed.chaos.history import GroupSettled, Recorder, Struck, Stuck
from testbed.chaos.judge.controllers import CLOSING, REMOVAL, REPLACEMENT
from testbed.chaos.processes import CLOCK_JUMPS, NotRecovering
from testbed.chaos.record import Load

FORCED_CLOSING = f"{CLOSING}, by force"
FAULTS = (
    *("kill", "kill all", "stop", "pause", "cut off", "cut off one way", "clock jump", "new epoch", "storm"),
    *("new epoch, given to one", "new epoch, in a storm", CLOSING, FORCED_CLOSING),
    *("empty disk", "old disk", "barely old disk", "full disk"),
    *("clock set back, empty disk", "clock set back, old disk"),
    *(REPLACEMENT, f"{REPLACEMENT}, past a sleeper"),
)
TOGETHER = ("several writers", "old disk, past a closing", f"{REPLACEMENT}, amid restarts")
"""Faults that meet. They come once, after the rounds."""
_CHANGES = ("new epoch", CLOSING, REPLACEMENT)
POWER_LOSSES = (
    "power loss",
    "power loss, torn writes",
    "power loss of all",
    "power loss of all, torn writes",
)
"""These need images: a controller overwrites its files in place, and syncs them in native code."""
STORM_FAULTS = 6
LAST_QUIET_SECONDS = Timing().stall + 2 * Timing().heartbeat
"""Long enough for a member to give up on a liar that has gone, and for two rounds of statuses."""
STALL_SHARE = 1 / 12
"""Of the patience: how long liars alone may hold up a correct member's line."""
_MIB_PER_LINE_A_SECOND, _LEAST_MIB = 0.06, 4
"""About twice what the busiest origin adds to the history in a round. A short batch counts for more."""


async def run_group(folder: Path, subject: Subject, load: Load, rounds: int, images: bool) -> list[Path]:
    """Returns the history's file."""
    file = folder / "history.jsonl"
    with contextlib.closing(Recorder(file, load.seed)) as history, contextlib.ExitStack() as cleanup:
        share = round(max(load.rate * _MIB_PER_LINE_A_SECOND, _LEAST_MIB) * (1 + rounds))
        group = Group(folder, subject, history, cleanup, images, share)
        await group.wire()
        group.make_epoch()
        try:
            group.start(group.members)
            await _Striker(group, history, subject, load).run(rounds)
        finally:
            await group.kill(group.names)
    return [file]


class _Striker:
    def __init__(self, group: Group, history: Recorder, subject: Subject, load: Load) -> None:
        self._group, self._history, self._subject, self._load = group, history, subject, load
        self._random, self._power_losses = Random(f"{load.seed}/first"), POWER_LOSSES if group.images else ()

    async def run(self, rounds: int) -> None:
        faults = (*FAULTS, *self._power_losses)
        async with asyncio.TaskGroup() as tasks:
            listening = tasks.create_task(self._group.listen())
            feeding = tasks.create_task(self._group.feed(self._load.rate))
            try:
                await self._strike_each([fault for fault in faults if not fault.startswith(_CHANGES)])
                await self._remove_last()
                await self._grow()
                self._random.seed(self._load.seed)
                for _ in range(rounds):
                    await self._strike_each(faults)
                    await self._go_on_through_an_outage()
                await self._strike_together()
                if self._subject.most_liars:
                    await self._let_liars_attack(rounds)
                feeding.cancel()
                await self._finish()
            except NotRecovering as error:
                self._history.add(Stuck(str(error)))
            feeding.cancel()
            listening.cancel()
        self._history.add(GroupSettled())

    async def _strike_each(self, faults: Sequence[str]) -> None:
        await self._caught_up()
        for fault in self._random.sample(faults, len(faults)):
            await self._strike(fault)
            await self._caught_up()

    async def _strike_together(self) -> None:
        """With a generator of their own, so that the other faults of a seed do not depend on them."""
        usual, self._random = self._random, Random(f"{self._load.seed}/together")
        strikes = self._crowd, self._restore_past_a_closing, self._shrink_and_grow
        for fault, strike in zip(TOGETHER, strikes, strict=True):
            await strike(fault)
            await self._caught_up()
        self._random = usual

    async def _crowd(self, fault: str) -> None:
        """Writers take turns at a member that is cut off, until ordinary lines wait and urgent ones pass."""
        group = self._group
        program = group.programs[name := self._random.choice(group.members)]
        program.is_paused = True
        await self._until("lines were not accepted", lambda: len(program.sent) == len(program.accepted))
        self._history.add(Struck(fault, [name]))
        async with group.suffering("cut off", [name], self._random):
            turns = [(Limits().window + 100, False), *[(10, False), (1, True)] * 2]
            answers = [await program.give_on_socket(group.sockets / name, *turn) for turn in turns]
        await self._until("the writers got no answers", lambda: all(each.done() for each in answers))
        await asyncio.gather(*answers)
        last, everyone = set(program.sent[-2:]), [group.programs[each] for each in group.members]
        await self._until(f"not all had {sorted(last)}", lambda: all(last <= each.got for each in everyone))
        program.is_paused = False

    async def _restore_past_a_closing(self, fault: str) -> None:
        """The copies are of an epoch that has been closed since, and the clocks have gone back."""
        group = self._group
        victims = self._subject.draw_faulty(self._random, group.members)
        await group.copy_disks(victims)
        for change in "new epoch", CLOSING:
            await self._strike(change)
            await self._caught_up()
        self._history.add(Struck(fault, victims))
        group.next_disks |= dict.fromkeys(victims, "old")
        with group.under(victims, clock_ahead=-abs(self._random.choice(CLOCK_JUMPS))):
            async with group.suffering("old disk", victims, self._random):
                pass
            group.start(victims)
            await self._caught_up()

    async def _finish(self) -> None:
        group = self._group
        programs = [group.programs[name] for name in group.honest]
        await self._until(
            "lines were not accepted", lambda: all(sorted(p.sent) == sorted(p.accepted) for p in programs)
        )
        await self._caught_up()
        await group.kill(set(group.members) - set(group.honest))
        # The liars' last broadcasts may still be spreading.
        size = None
        while size != (size := sum(len(program.got) for program in programs)):
            await asyncio.sleep(LAST_QUIET_SECONDS if self._subject.most_liars else QUIET_SECONDS)

    async def _let_liars_attack(self, rounds: int) -> None:
        group, random = self._group, self._random
        liars = self._subject.draw_liars(random, group.members)
        others = ["kill", "stop", "pause", "cut off", "cut off one way", *self._power_losses]
        for name in liars:
            group.programs[name].lies = True
        for attack in [attack for _ in range(rounds) for attack in random.sample(ATTACKS, len(ATTACKS))]:
            await group.kill(liars)
            await self._lies_spread(liars)
            group.make_epoch()  # The last attack may have left the liars' lanes stuck.
            await self._reload(group.honest[:1], 0)
            await self._caught_up()
            group.lying_options = [f"--attack={attack}", f"--seed={self._load.seed}"]
            group.start(liars)
            await self._until(
                "no attack began", lambda: all(group.programs[name].attacking for name in liars)
            )
            self._history.add(Struck(f"liars: {attack}", liars))
            await asyncio.sleep(QUIET_SECONDS)
            await self._caught_up(STALL_SHARE)
            if attack == "spam":
                await self._outlast_history()
            else:
                await self._strike("new epoch" if attack in ("epochs", "fork") else random.choice(others))
            await self._caught_up()
            await self._go_on_through_an_outage()

    async def _go_on_through_an_outage(self) -> None:
        """The rest must find each other again and pass new lines, while it lasts."""
        group, random = self._group, self._random
        if victims := self._subject.draw_outage(random, group.members, {*group.members} - {*group.honest}):
            self._history.add(Struck("outage", victims))
            async with group.suffering(random.choice(["kill", "cut off"]), victims, random):
                rest = [group.programs[name] for name in group.honest if name not in victims]
                await self._new_lines_pass(rest, "during an outage")
                await self._caught_up(absent=victims)
            await self._caught_up()

    async def _lies_spread(self, liars: list[str]) -> None:
        """What one correct member has of theirs must reach all before the operator's change can spread it."""
        programs = [self._group.programs[name] for name in self._group.honest]

        def has_spread(liar: str) -> bool:
            every = set().union(*(program.ids[liar] for program in programs))
            return all(len(every - p.ids[liar]) <= p.missed[liar] + p.missed[None] for p in programs)

        await self._until("the members differed in what liars had sent", lambda: all(map(has_spread, liars)))

    async def _outlast_history(self) -> None:
        """One member is away while the liars broadcast more than the others' history holds."""
        group = self._group
        away, present = self._random.sample(group.honest, 2)
        await group.kill([away])
        enough = group.programs[present].large_bytes + (group.history_mib + 4 << 20)
        await self._until("the spam did not arrive", lambda: group.programs[present].large_bytes > enough)
        group.start([away])

    async def _strike(self, fault: str) -> None:
        group, random = self._group, self._random
        if fault == FORCED_CLOSING:
            return await self._close_by_force()
        if fault.startswith(("new epoch,", CLOSING)):
            self._history.add(Struck(fault, chosen := [random.choice(group.honest)]))
            group.make_epoch()
            await self._reload(chosen, 0)
            if fault == CLOSING:
                await self._until("the earlier epochs stayed open", lambda: group.has_closed(chosen[0]))
        if fault.endswith("storm"):
            for _ in range(STORM_FAULTS):
                stop = random.choice(self._power_losses[:2] or ["kill"])
                await self._strike(random.choice(["kill", stop, "pause", "cut off"]))
                await asyncio.sleep(random.uniform(0.0, 1.5))
        elif fault.startswith(REPLACEMENT):
            await self._shrink_and_grow(fault)
        elif not fault.startswith(("new epoch,", CLOSING)):
            await self._strike_some(fault)

    async def _close_by_force(self) -> None:
        """Force may lose unfinished broadcasts, so the load pauses for it, and then nothing may be lost."""
        group = self._group
        programs = [group.programs[name] for name in group.members]
        for program in programs:
            program.is_paused = True
        await self._until(
            "lines were not accepted", lambda: all(len(p.sent) == len(p.accepted) for p in programs)
        )
        await self._caught_up()
        self._history.add(Struck(FORCED_CLOSING, chosen := [self._random.choice(group.members)]))
        group.make_epoch(close=True)
        await self._reload(chosen, 0)
        await self._caught_up()
        for program in programs:
            program.is_paused = False
        await self._new_lines_pass(programs, "after a forced closing")

    async def _strike_some(self, fault: str) -> None:
        group, random = self._group, self._random
        candidates = group.members if fault == "new epoch" else group.honest
        if fault.endswith(("empty disk", "old disk")):
            victims = self._subject.draw_faulty(random, group.members)
        elif " all" in fault or fault == "new epoch":
            victims = random.sample(candidates, len(candidates))
        else:
            victims = random.sample(candidates, random.randint(1, len(candidates) - 1))
        seconds = random.uniform(0.0, 2.0)
        self._history.add(Struck(fault, victims))
        if fault == "new epoch":
            group.make_epoch()
            await self._reload(victims, seconds)
        elif fault.startswith("clock"):
            jump = random.choice(CLOCK_JUMPS)
            with group.under(victims, clock_ahead=-abs(jump) if "back" in fault else jump):
                await self._inflict(fault.partition(", ")[2] or "kill", victims, seconds)
                await self._caught_up()
        else:
            await self._inflict(fault, victims, seconds)

    async def _reload(self, names: list[str], seconds: float) -> None:
        for name in names:
            self._group.reload(name)
            await asyncio.sleep(seconds / len(names))

    async def _remove_last(self) -> None:
        """For good, once all have its lines. Its place is kept for a controller that has never run."""
        group = self._group
        *others, leaver = group.members
        group.members, own = [*others, group.names[-1]], group.programs[leaver]
        await self._until(
            f"not all had the last line of {leaver}",
            lambda: all(own.sent[-1] in group.programs[name].got for name in (leaver, *others)),
        )
        self._history.add(Struck(REMOVAL, [leaver]))
        await self._shrink(group.names[-1], leaver, others)

    async def _shrink(
        self, without: str, leaver: str, running: list[str], restarts: bool = False, sleeper: str = ""
    ) -> None:
        """A removed member runs until the closing. That waits for a `sleeper`, and broadcasts may too."""
        group, due = self._group, {Wait.CLOSING.value + sleeper} if sleeper else set()
        waits = Wait.SENDING, Wait.RANKING
        allowed = {*due, *(wait.value + sleeper for wait in waits), OVERDUE} if sleeper else set()

        def has_begun(program: Program) -> bool:
            health, new_starts = program.health, (Wait.ADMITTING.value,) if sleeper else ()
            warnings = {each for each in health.get("warnings", ()) if not each.startswith(new_starts)}
            return health.get("epoch") == group.epoch and due <= warnings <= allowed

        group.make_epoch(without=without)
        await self._reload(running, 0 if restarts else self._random.uniform(0.0, 2.0))
        for name in running * restarts:
            await group.kill([name])
            await asyncio.sleep(self._random.uniform(0.0, 0.5))
            group.start([name])
        programs = [group.programs[name] for name in running]
        await self._until("the smaller group did not begin its epoch", lambda: all(map(has_begun, programs)))
        if not sleeper:
            await self._until(f"{leaver} ran on, though it was removed", lambda: not group.is_running(leaver))
        elif not group.is_running(leaver):
            raise NotRecovering(f"{leaver} stopped before its epoch had closed")

    async def _grow(self) -> None:
        """The group is a member short, under another model and protocol. Mostly that member starts first.

        After each step the change stands still, until new lines have passed among the old members.
        Where those are no strong set of the larger group, their lines may wait for the new one.
        """
        group, random = self._group, Random(f"{self._load.seed}/growth")
        *founders, newcomer = group.members
        programs = [group.programs[name] for name in founders]
        await self._new_lines_pass(programs, "before the group grew")
        self._history.add(Struck("grow", [newcomer]))
        group.make_epoch()
        steps = random.sample(founders, len(founders))
        steps.insert(random.choice([0, random.randrange(len(group.members))]), newcomer)
        for name in steps:
            if name == newcomer:
                group.start([name])
                await self._until(f"{name} did not start", lambda: bool(group.programs[newcomer].health))
            else:
                group.reload(name)
            await asyncio.sleep(QUIET_SECONDS)
            if group.is_running(newcomer) or group.is_strong(founders):
                await self._new_lines_pass(programs, f"once {name} had the files of the larger group")

    async def _new_lines_pass(self, programs: list[Program], when: str) -> None:
        upcoming = {f"{program.name}/{program.given}" for program in programs}
        await self._until(
            f"not all had {sorted(upcoming)}, {when}", lambda: all(upcoming <= p.got for p in programs)
        )

    async def _shrink_and_grow(self, fault: str) -> None:
        """A member is removed, under another model and protocol. Then it joins again, and starts first.

        It comes back with a new key. One member lags, if the others can spare it, and misses an epoch.
        """
        group, random = self._group, self._random
        leaver, *others = random.sample(group.members, len(group.members))
        lagging = others[:1] if fault.endswith("sleeper") and len(others) > 2 else []
        others = others[len(lagging) :]
        self._history.add(Struck(fault, [leaver, *lagging]))
        await group.kill(lagging)
        await self._shrink(leaver, leaver, others, fault.endswith("restarts"), *lagging)
        await group.kill([leaver])
        group.disks[leaver].empty()
        group.next_disks[leaver] = "empty"
        group.make_epoch()
        group.start([leaver, *lagging])
        await self._reload(others, random.uniform(0.0, 2.0))

    async def _inflict(self, fault: str, victims: list[str], seconds: float) -> None:
        group = self._group
        if fault.endswith("old disk"):
            await group.copy_disks(victims)
            if fault == "old disk":
                await self._caught_up()
            await asyncio.sleep(QUIET_SECONDS if fault == "old disk" else self._random.uniform(0.0, 0.05))
        if fault.endswith(("old disk", "empty disk")):
            group.next_disks |= dict.fromkeys(victims, "empty" if fault == "empty disk" else "old")
        async with group.suffering(fault, victims, self._random):
            await asyncio.sleep(seconds)
            if fault == "full disk":
                await group.kill(victims)  # Those that needed room have stopped by themselves.
        group.start(victims)

    async def _caught_up(self, share: float = 1.0, absent: Sequence[str] = ()) -> None:
        """Wait until the honest see each other, and have the latest broadcast that each has accepted."""
        group = self._group
        programs = [group.programs[name] for name in group.honest if name not in absent]

        def is_well(program: Program) -> bool:
            states = program.health.get("members", {})
            sees_all = all((states.get(name) == "up") == (name not in absent) for name in group.honest)
            return bool(program.accepted) and program.health.get("epoch") == group.epoch and sees_all

        await self._until(
            "the members were not all up and accepting lines", lambda: all(map(is_well, programs)), share
        )
        latest = {program.accepted[-1] for program in programs}
        await self._until(
            f"not all had {sorted(latest)}", lambda: all(latest <= p.got for p in programs), share
        )

    async def _until(self, otherwise: str, holds: Callable[[], bool], share: float = 1.0) -> None:
        """It may take this `share` of the patience."""
        seconds = self._load.patience * share
        deadline = time.monotonic() + seconds
        while not holds():
            self._group.require_running()
            if time.monotonic() > deadline:
                raise NotRecovering(f"after {seconds:g} s {otherwise}")
            await asyncio.sleep(0.05)
