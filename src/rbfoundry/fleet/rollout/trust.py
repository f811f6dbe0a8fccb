"""Which proofs a rollout may rest on: the ledger's, and this installation's unless its build is withdrawn."""

from collections.abc import Callable
from functools import cache, partial
from typing import Literal, NamedTuple

from rbfoundry import check, recheck
from rbfoundry.api import KeyReport, NotFound, Unavailable
from rbfoundry.client import Client
from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.proving import prove_plans, prove_text
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.fleet.rollout import installed

Trust = Literal["verified", "doubted", "unknown"]


class Provers(NamedTuple):
    """Each checks its texts again, and raises InputError unless they pass."""

    protocol: Callable[[str, tuple[Model, ...]], Bundle]
    plans: installed.ProvePlans


def trust_in(report: KeyReport | None) -> Trust:
    """A key is unknown if it is from another ledger, or a restore has left it unproven."""
    if report is None:
        return "unknown"
    if report.standing == "verified":
        return "verified"
    withdrawn = any(one.withdrawn for one in report.verdicts) or any(one.withdrawn for one in report.rechecks)
    return "unknown" if report.standing in ("unconfirmed", "inconclusive") and not withdrawn else "doubted"


def key_report(client: Client, key: str) -> KeyReport | None:
    try:
        return client.show(key)
    except NotFound:
        return None


def trusting(client: Client) -> tuple[Provers, Callable[[str], Trust]]:
    """The provers, and what says how far a key is to be trusted, by the ledger as it stands now."""
    withdrawn = cache(partial(withdrawn_here, client))

    def unless_withdrawn(prove: Callable[..., Bundle], *subject: object) -> Bundle:
        if builds := withdrawn():
            raise InputError(f"this installation's {' and '.join(builds)} was withdrawn: upgrade it")
        return prove(*subject)

    def trust(key: str) -> Trust:
        said = trust_in(key_report(client, key))
        return "doubted" if said == "unknown" and withdrawn() else said

    provers = Provers(partial(unless_withdrawn, cache(prove_text)), partial(unless_withdrawn, prove_plans))
    return provers, trust


def withdrawn_here(client: Client) -> list[str]:
    """Those of this process's two checkers that the ledger has withdrawn. What they prove does not count."""
    if (status := client.status()).counts is None:
        raise Unavailable("the ledger did not say which builds are withdrawn: try again")
    own = check.build_id(), recheck.build_id()
    return [build.id for build in status.builds if build.withdrawn and build.id in own]
