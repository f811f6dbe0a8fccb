"""What status says of replicas that rest because another process has claimed their numbers."""

from functools import partial
from pathlib import Path

from rbfoundry.ledger.machine import Machine
from testbed.ledger.rig import ALL
from tests.ledger.replicas import fill, rig, start_settled, trial, until

__all__ = ["rig"]


def three_are_superseded_once_marked(mark: Path) -> None:
    tick = Machine.tick

    def unless_superseded(machine: Machine, missed: int) -> None:
        if machine.index < 3 and mark.exists():
            raise machine._register.superseded()
        tick(machine, missed)

    Machine.tick = unless_superseded


@trial
async def test_their_disks_are_not_taken_for_lost_or_full(rig, client):
    await start_settled(
        rig, client, *ALL, prepare=partial(three_are_superseded_once_marked, rig.data / "mark")
    )
    await fill(client, "saved", 5)
    (rig.data / "mark").touch()
    health = await until(client, lambda now: all("its place" in (r.problem or "") for r in now.replicas[:3]))
    assert not health.lost
    assert "restore" not in health.explanation and "only 0 MiB" not in health.explanation
