"""The options that say how a cluster trains its search."""

from pathlib import Path
from typing import cast

import click

from rbfoundry.api import PolicyStart
from rbfoundry.cluster.training import Training
from rbfoundry.core.errors import InputError
from rbfoundry.search.policy.weights import Policy

_NAMED = ("shipped", "tuned", "none")
_MOST_BYTES = 4 << 20

policy_option = click.option(
    "--policy",
    metavar="shipped|tuned|none|FILE",
    envvar="RBFOUNDRY_POLICY",
    default="shipped",
    show_default=True,
    help="Train the search's policy from the shipped table, from the tuned constants, or from the file "
    "`policy` in another learner's folder. `none` searches on the tuned constants, and learns nothing. "
    "`tuned` and `none` start without the shipped shapes.",
)
library_option = click.option(
    "--library/--no-library",
    default=True,
    help="Let searches adapt the protocols and plans that were proved for other requests.  "
    "[default: library]",
)


def read_training(policy: str, library: bool = True) -> Training:
    if policy in _NAMED:
        return Training(cast(PolicyStart, policy), library=library)
    expected = f"--policy is {policy!r}: expected {', '.join(_NAMED)}, or a learner's file `policy`"
    try:
        with Path(policy).open("rb") as file:
            start = Policy.from_bytes(file.read(_MOST_BYTES))
    except OSError as error:
        raise InputError(f"{expected} ({error.strerror})") from error
    except InputError as error:
        raise InputError(f"{expected} ({error})") from error
    if start.tables and not start.fitting():
        raise InputError(f"{expected} (all its tables are those of another release)")
    return Training("file", start.to_bytes(), library)
