"""A worker's part in sharded checks: it holds at most one shard, for as long as a director wants it.

It starts, fences and drops shards, and passes messages to the one that they are meant for.
"""

from collections.abc import Callable

from rbfoundry.core.errors import InputError
from rbfoundry.shard.messages import (
    Assign,
    Batch,
    Bundle,
    End,
    Found,
    Gone,
    Invite,
    Job,
    Offer,
    Outgoing,
    Poll,
    Refusal,
    Seek,
    Timing,
    ToHost,
)
from rbfoundry.shard.plan import Epoch
from rbfoundry.shard.relay import ARRIVED, Relay
from rbfoundry.shard.shard import Shard


class NotReadyError(Exception):
    """The shard's state space is still being built."""


class Host:
    """`open_shard` makes a shard with an incarnation never used before. It may raise NotReadyError.

    `erase` removes the checkpoints of a subject.
    """

    def __init__(
        self, open_shard: Callable[[Job], Shard], erase: Callable[[str], object], timing: Timing
    ) -> None:
        self.shard: Shard | None = None
        self._open_shard, self._erase = open_shard, erase
        self._timing = timing
        self._directed_at = 0.0
        self._relay = Relay()
        self._job: Job | None = None
        self._subject = ""
        self._ended: dict[int, Epoch] = {}
        """The incarnation of the last shard that a director has ended, with that director's epoch."""

    @property
    def subject(self) -> str:
        """That of the job whose shard it holds, if any."""
        return self._subject if self.shard else ""

    @property
    def owner(self) -> str:
        return self._job.owner if self.shard and self._job else ""

    def receive(self, message: ToHost, now: float) -> Outgoing:
        if not isinstance(message, Bundle):
            return self._relay.gather(self._receive(message, now))
        outgoing: Outgoing = []
        for address, batch in message.batches:
            if address == ARRIVED:
                outgoing += self.receive(batch, now)
            elif self.shard:
                self._relay.forward(address, batch)
        return outgoing

    def _receive(self, message: Seek | Invite | Assign | Poll | End | Batch, now: float) -> Outgoing:
        shard = self.shard if self.shard and self.shard.check == message.check else None
        if isinstance(message, Seek):
            job, plan = self._job, self.shard.plan if self.shard and self._subject == message.check else None
            return [(message.reply_to, Found(message.check, job, plan.split))] if job and plan else []
        if isinstance(message, Invite):
            return [(message.reply_to, self._answer(message, now))]
        if isinstance(message, End):
            if shard and not shard.epoch.outranks(message.epoch):
                self.shard, self._ended = None, {shard.incarnation: message.epoch}
            if message.erase and message.erase != self.subject:
                self._erase(message.erase)
            return []
        if shard is None or shard.incarnation != message.incarnation:
            if not isinstance(message, Poll):
                return []
            ended_by = self._ended.get(message.incarnation, Epoch())
            return [(message.reply_to, Gone(message.check, message.incarnation, ended_by))]
        match message:
            case Batch():
                return shard.take(message, now)
            case Poll():
                self._directed_at = now
                return [(message.reply_to, shard.report(message, now))]
            case Assign(plan=plan) if plan.epoch > shard.epoch:
                if shard.can_follow(plan):
                    return shard.follow(plan, now)
                self.shard, self._ended = None, {shard.incarnation: plan.epoch}
        return []

    def turn(self, now: float) -> Outgoing:
        """Do one slice of the shard's work, if it has any, and send what is due."""
        if now - self._directed_at > self._timing.abandon:
            self.shard = None
        if self.shard is None:
            return []
        outgoing = (self.shard.work(now) if self._is_directed(now) else []) + self.shard.tick(now)
        return self._relay.gather(outgoing) + self._relay.release(now)

    def can_work(self, now: float) -> bool:
        return self._is_directed(now) and self.shard is not None and self.shard.can_work

    def _is_directed(self, now: float) -> bool:
        """A shard whose director has gone, perhaps for good, soon gives the processor back."""
        return now - self._directed_at < 2 * self._timing.silence

    def _answer(self, invite: Invite, now: float) -> Offer | Refusal:
        if self.shard and self.shard.check != invite.check:
            # States are kept for as long as a lost director's successor may take to come.
            if self._is_directed(now) if self.shard.plan else now - self._directed_at < self._timing.resend:
                return Refusal(
                    invite.check, invite.address, "it holds a shard of another check", for_now=True
                )
            self.shard = None
        if self.shard is None:
            try:
                self.shard = self._open_shard(invite.job)
                self._relay, self._job, self._subject = Relay(), invite.job, invite.job.subject
            except NotReadyError:
                return Refusal(invite.check, invite.address, "it is building the state space", for_now=True)
            except (InputError, MemoryError) as error:
                return Refusal(invite.check, invite.address, str(error), for_now=False)
        if self.shard.plan is None:
            self._directed_at = now
        return Offer(invite.check, invite.address, self.shard.incarnation, self.shard.plan, self.shard.stock)
