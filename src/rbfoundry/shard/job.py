"""Between a protocol and its shards: the job that names its state space, and the verdict at the end.

A job travels as text, so a worker builds its state space only from what its own parser has accepted.
"""

from __future__ import annotations

from rbfoundry.check import build_id
from rbfoundry.check.conclude import Stopped, conclude
from rbfoundry.check.space import Space
from rbfoundry.core.accounts import Accounts, Reduction
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.parse import parse
from rbfoundry.language.printer import render
from rbfoundry.shard.key import WHOLE_STATE, choose_key
from rbfoundry.shard.messages import Job
from rbfoundry.shard.plan import ranges_for


def job_for(protocol: Protocol, model: Model, reduce: Reduction) -> Job:
    return Job(render(protocol), model, reduce, build_id())


def open_space(job: Job) -> Space:
    if job.build != build_id():
        raise InputError(f"its checker is build {build_id()}: expected {job.build}")
    return Space(parse(job.source, job.model), job.model, job.reduce)


def key_for(job: Job, shards: int) -> bytes:
    """A space that is refused needs no key: the workers will say what is wrong with it."""
    try:
        return choose_key(open_space(job), ranges_for(max(shards, 1)))
    except InputError:
        return WHOLE_STATE


def verdict_of(job: Job, ending: Accounts | bytes | Stopped, states: int) -> Verdict:
    """Balance the accounts, or build and replay the trace to a violating state."""
    return conclude(parse(job.source, job.model), job.model, job.reduce, ending, states=states)
