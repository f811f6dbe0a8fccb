# Receipts for commands

## The problem

[Testimony](new-or-replayed.md) proved a command new by showing that no peer had sent it to an earlier process. It needed the origin and everyone in its circle, on connections that had never ended. So a confirmed command that was sent during a plain restart came as `replayed` in 3 of 6 real runs, and always after a peer's restart, the origin's death, or a new disk under Byzantine faults. A member that loses power is worse still, since its connections linger while peers send to them.

All these come from asking what a process was *sent*. Only what it has *handed over* matters, and only it can say that.

## What was chosen

A member hands a command over once a quorum has saved its receipt, which is one place for each lane. Each connection hands the receipt back, and a command beyond all those is new. `reading/testimony.py` is gone.

| Question | Options | Choice |
|---|---|---|
| Who can raise a receipt? | A signature that peers check and pass on, or a tag that only the member checks | The tag. Passing receipts on would put up to 66 kB into each connection of 16 members |
| How many must answer a start? | A strong set, which is all seven under `crash:3` | That, or under crash faults four peers whose present processes have saved a whole receipt. Those cannot be images, so a start beside two dead members still knows |
| What if a peer's disk was replaced, or the lost run was of release 0.9.0? | Take the absence of a receipt for "nothing handed over" | No. A peer is a witness only once it has a whole receipt. A start that cannot find enough witnesses writes one that covers all that a strong set shows |
| A pair, in which one member is a quorum? | Wait for the partner, or call the command `replayed` without it | Neither, since a survivor must go on. The partner stays a sure witness only if, when the connection ends, the receipt covers every command that the partner has |
| Too few witnesses? | Wait, or say `replayed` | `replayed` after three seconds, since the lane's alarms wait behind the command |
| The origin's own commands? | Exempt them | They wait too. So a member that is cut off and written off carries out nothing alone |

A receipt that the folder lacks also shows an image of the last run, so positions that were restored with it are doubted.

## What it costs

One urgent broadcast in the simulator, with links of 1 ms:

| Group | Without an expiry | A command before | A command now |
|---|---|---|---|
| Seven, `crash:3` | 24 frames, 3.9 kB, 2 ms | 24, 4.0 kB, 2 ms | 84, 10.3 kB, 4 ms |
| Seven, `byzantine:2` | 84, 9.3 kB, 4 ms | 84, 9.4 kB, 4 ms | 168, 16.0 kB, 6 ms |
| Sixteen, `byzantine:2` | 111, 18.8 kB, 4 ms | 111, 19.2 kB, 4 ms | 593, 56.3 kB, 6 ms |

That is a round trip and two syncs. One receipt covers all the batches that wait, and a link has one under way at most. A member without a quorum hands no command over. Each connection has three more messages.

## Wrong guesses

An independent test on real processes found four ways to a second `delivery` in the first version. Each has a case in `testbed/streams/cases/receipts.py`.

- A pair's witness trusted the member's count, which could leave before its second deposit.
- Receipts were kept by name, so a replaced device that was switched on again overwrote its successor's. They are now kept by key.
- For a closed epoch it was enough that all had whole receipts, although a member may have been a quorum alone there.
- A member that went back to release 0.9.0 left a whole receipt behind. Its witnesses now stop calling it whole.

The same test found that an intent of release 0.9.0, handed back after the upgrade, was taken for a lost vote.

## What is left

- A member that stops between its receipt and the hand-over gets that command as `replayed`. No rule can tell this from stopping a moment later.
- Where a third or more may fail, too few witnesses may be left. Under `crash:3`, let g hand a command over with d, e and f as its quorum, which it must if a, b and c are dead. Restored from an image, it hears only a, b and c. The same messages come to a g that was merely down while d sent the command, if d, e and f have since died.
- A position that was restored with an image still repeats commands that the image had logged and the program had not yet read.
- A sure witness is taken not to run twice.

## Review of limits 8 and 9

An independent review found that [limit 8](../../docs/internals/controller-limits.md) holds only for a member that must decide alone, and beside peers that may be dead. Both pairs of runs are then alike. But a program that saves its position with its action could show that it never had the command, if its disk were trusted. And the three seconds are a choice. Beside peers that are only slow, a member could wait until the command expires, and would hold up the lane's alarms for that long. The wait for the first witnesses follows from the same timer, and no pair of runs forces it.

It found that limit 9 holds only where half of the members or more may crash. Elsewhere, a member that hears no majority need not deliver, so every broadcast could wait for a quorum, as commands do. That is what `uniform` buys, for more messages and delay. No promise is broken without it, since being written off counts as a crash.
