"""The proofs of plans that no task could prove, and who owns each. Pure."""

from dataclasses import dataclass, field

from rbfoundry.catalog.records import Costs, ProveJob

TOO_LARGE = "the proof of a find was too large for one worker"
TOO_SLOW = "the proof of a find took longer than a batch allows"


@dataclass(slots=True, eq=False, weakref_slot=True)
class Proof:
    """It is `large` once it has outgrown a worker. The job of an installed plan has no costs yet."""

    job: ProveJob
    large: bool = False
    computed: float = 0.0


@dataclass(slots=True)
class Proofs:
    """Those of one owner, which is a request or the search within some limits. Owners may share a proof."""

    open: dict[str, Proof] = field(default_factory=dict)
    given_up: dict[Costs, str] = field(default_factory=dict)
    """Why no verdict came for the plan with these costs."""

    def end(self, job: ProveJob, why_given_up: str) -> bool:
        """Returns whether it was one of them."""
        is_own = self.open.pop(job.id, None) is not None
        if is_own and why_given_up:
            self.given_up[job.costs] = why_given_up
        return is_own
