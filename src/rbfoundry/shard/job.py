"""Between a protocol and its shards: the job that names its state space, and the verdict at the end.

A job travels as text, so a worker builds its state space only from what its own parser has accepted.
"""

from contextlib import suppress
from dataclasses import replace

from msgspec import structs

from rbfoundry.check import build_id
from rbfoundry.check.conclude import Stopped, conclude
from rbfoundry.check.orders import Order
from rbfoundry.check.space import Space
from rbfoundry.core.accounts import Accounts, Reduction
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.parse import parse
from rbfoundry.language.printer import action_text, render, trigger_text
from rbfoundry.shard.key import choose_split
from rbfoundry.shard.messages import Job
from rbfoundry.shard.plan import Split


def job_for(protocol: Protocol, model: Model, reduce: Reduction) -> Job:
    """One rule a line: `render` would regroup them, and the count of states depends on their order."""
    lines = [f"{trigger_text(protocol, r.at, r.tests)}: {action_text(protocol, r)}\n" for r in protocol.rules]
    job = Job(render(replace(protocol, rules=())) + "".join(lines), model, reduce, build_id())
    with suppress(InputError):  # the workers will say what is wrong with it
        job = structs.replace(job, orders=tuple(map(int, open_space(job).orders)))
    return job


def open_space(job: Job) -> Space:
    if job.build != build_id():
        raise InputError(f"its checker is build {build_id()}: expected {job.build}")
    return Space(parse(job.source, job.model), job.model, job.reduce, tuple(map(Order, job.orders)))


def split_for(job: Job, shards: int) -> Split:
    """A space that is refused needs no key: the workers will say what is wrong with it."""
    try:
        return choose_split(open_space(job), max(shards, 1))
    except InputError:
        return Split()


def verdict_of(job: Job, ending: Accounts | bytes | Stopped, states: int) -> Verdict:
    """Balance the accounts, or build and replay the trace to a violating state."""
    return conclude(parse(job.source, job.model), job.model, job.reduce, ending, states=states)
