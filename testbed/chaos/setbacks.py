"""One group's plans on a small cluster of their own, through what no load can be put through.

A faulty build would make every promise false, and a restore would lose what the load has saved.
"""

import asyncio
from pathlib import Path

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.commands import GetChanges
from rbfoundry.catalog.records import BACKGROUND_AUDIT, task_id
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from rbfoundry.language.printer import render
from rbfoundry.live.orders import Injected, read_log
from rbfoundry.replica.admin import restore
from testbed.chaos import rig as rigs
from testbed.chaos.defects import FAULTY_BUILDS, Defect, death_note
from testbed.chaos.history import Answered, Recorder, Setback, Stuck
from testbed.chaos.judge.textbook import RIGHT
from testbed.chaos.processes import NotRecovering
from testbed.chaos.rig import COORDINATORS, REPLICAS
from testbed.chaos.steps import Steps

_NODES = "a", "b", "c", "d"


async def run_setbacks(folder: Path, log: Recorder, seed: int, patience: float) -> None:
    folder.mkdir()
    async with rigs.running(folder, workers=2) as rig:
        try:
            await _Setbacks(rig, folder, log, f"{seed}/setbacks", patience).run()
        except NotRecovering as error:
            log.add(Stuck(f"in {folder.name}, {error}"))
        for bug in await rig.logged_bugs():
            log.add(Stuck(f"in {folder.name}, {bug}"))


def _question(price: int) -> api.Question:
    network = f"lan = {{ price = {price}, delay = 2 }}\n[sites]\nhall = {list(_NODES)}\n"
    return api.Question(len(_NODES), ("byzantine:1",), seconds=0, network=network)


class _Setbacks(Steps):
    async def run(self) -> None:
        rig, text = self._rig, render(parse(RIGHT, Model(len(_NODES), liars=1)))
        first, second, third, *others = map(_question, self._random.sample(range(1, 100), 5))
        installed = tuple(api.InstalledPlan(text, _NODES[at:] + _NODES[:at]) for at in range(len(_NODES)))
        await self.recovered()
        early = await self._ask("start", [replace(first, installed=installed)])

        # It must only price. A proof or an audit by it would bring a dispute, which ends the plans for good.
        async with self._owed("the idle workers' audit had not been cancelled"):
            await self._answered(rig.client.cancel_task, task_id(BACKGROUND_AUDIT))
        await self._restart_replicas(dict.fromkeys(REPLICAS, "faulty build"))
        early += await self._ask("faulty build", [second], "faulty build")
        await self._back_up()

        await self._restart_replicas({})
        async with self._owed("the faulty build had not been withdrawn"):
            await self._answered(rig.client.withdraw, self._random.choice(FAULTY_BUILDS), False)
        await self._ask("withdrawal", [first, second], "faulty build", spared=1)
        await self._read("withdrawal", early)

        await self._restore()  # The backup has the faulty build's costs, and not its withdrawal.
        await self._ask("restore", [first, second], "held proofs")
        await self._ask("restore", [])  # The workers return without that defect.
        await self._read("restore", early)

        await self._ask("failing pricing", [third], "failing pricing")
        await self._ask("repaired pricing", [third])
        await self._lose_a_liar(others[0], "dying liar")
        await self._lose_a_liar(others[1], "dying forked liar")

    async def _lose_a_liar(self, question: api.Question, defect: Defect) -> None:
        await self._ask("dying liar", [replace(question, seconds=0.001)], defect)
        if not (note := death_note(self._rig.disks[self._rig.workers[0]].conditions)).exists():
            raise NotRecovering(f"no live run had a {defect} that was told to lie")
        note.unlink()

    async def _ask(
        self, after: Setback, questions: list[api.Question], defect: Defect | None = None, spared: int = 0
    ) -> list[str]:
        """The requests come before the workers, of which all but the `spared` have the defect."""
        rig, names = self._rig, [api.new_id() for _ in questions]
        await rig.kill(rig.workers)
        async with self._owed(f"no request had been saved after the {after}"):
            for name, question in zip(names, questions, strict=True):
                await self._answered(rig.client.submit, question, name)
        rig.defects = dict.fromkeys(rig.workers[spared:], defect) if defect else {}
        rig.start(rig.workers)
        await self._read(after, names, is_new=True)
        return names

    async def _read(self, after: Setback, names: list[str], is_new: bool = False) -> None:
        """It waits for the live run too, so that none is left for the next defect to meet."""
        async with self._owed(f"a request had no answer or no live run after the {after}"):
            for name in names:
                request = await self._answered(self._rig.client.request, name)
                while not (request.closed and all(plan.proof.live for plan in request.plans)):
                    await asyncio.sleep(0.1)
                    request = await self._answered(self._rig.client.request, name)
                run = request.plans[0].proof.live if request.plans else None
                self._log.add(Answered(after, is_new, request, _lies_in(run) if run else {}))

    async def _restart_replicas(self, defects: dict[str, str]) -> None:
        await self._rig.kill((*self._rig.workers, *REPLICAS))
        self._rig.defects = defects
        await self.recovered()

    async def _restore(self) -> None:
        rig = self._rig
        await rig.kill(rig.everyone)
        restore(rig.backups[-1][0], restored := rig.folder / "restored")
        rig.change_ledger(restored)
        for name in REPLICAS:
            rig.disks[name].swap_for(restored / name)
        rig.start((*REPLICAS, *COORDINATORS))
        async with self._owed("the restored ledger had not answered"):
            await rig.catalog.query(GetChanges(None, leading=False))


def _lies_in(run: api.LiveRun) -> dict[int, list[str]]:
    logs = {liar: Path(run.folder, f"node-{liar}.jsonl").read_bytes() for liar in run.report["liars"]}
    return {
        liar: [line.fault for line in read_log(log) if isinstance(line, Injected)]
        for liar, log in logs.items()
    }
