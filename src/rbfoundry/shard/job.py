"""Between a protocol and its shards: the job that names its state space.

A job travels as text, so a worker builds its state space only from what its own parser has accepted.
"""

from dataclasses import replace

from rbfoundry.check import build_id
from rbfoundry.check.orders import Order
from rbfoundry.check.space import Space
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.adversary import Faults
from rbfoundry.core.errors import InputError
from rbfoundry.core.protocol import Protocol
from rbfoundry.language.parse import parse_of_any_length
from rbfoundry.language.printer import action_text, render, trigger_text
from rbfoundry.language.tokens import is_name
from rbfoundry.shard.messages import Job


def draft_job(protocol: Protocol, model: Faults, reduce: Reduction, owner: str = "") -> Job:
    """A job whose orders are still to be chosen.

    It has one rule a line: `render` would regroup them, and the count of states depends on their order. That
    repeats their triggers, so short names keep it under a megabyte.
    """
    roles = (r._replace(name=f"r{at}") if is_name(r.name) else r for at, r in enumerate(protocol.roles))
    types = tuple(f"T{kind}" for kind in range(len(protocol.types)))
    short = replace(protocol, name="p", types=types, roles=tuple(roles))
    lines = [f"{trigger_text(short, r.at, r.tests)}: {action_text(short, r)}\n" for r in short.rules]
    source = render(replace(short, rules=())) + "".join(lines)
    if parse_of_any_length(source, model).rules != protocol.rules:
        raise ValueError("the text for the shards does not read back as the protocol's rules")
    return Job(source, model, reduce, build_id(), owner=owner)


def open_space(job: Job) -> Space:
    if job.build != build_id():
        raise InputError(f"its checker is build {build_id()}: expected {job.build}")
    protocol = parse_of_any_length(job.source, job.model)
    return Space(protocol, job.model, job.reduce, tuple(map(Order, job.orders)))
