# Followers that apply slowly

## The problem

A follower acknowledges what it has synced, and applies it later, so nothing slowed the leader for one that applies slowly. `benchmarks/ledger/lag.py` holds some followers to 10,000 verdicts a second.

| Slow followers, before | Result |
|---|---|
| One | Its log grew by 10 MB a second without end. Its memory stayed below the others', since the backlog is on disk |
| Three | The same, more slowly. After a minute the leader was killed, a slow one was elected, and **writes waited 37 s** |
| Four | No lag: every batch passes through a slow loop, and these writers wait for their answers |

## Options

| Option | Why not, or why |
|---|---|
| The leader waits for its slowest follower | One sick machine would slow the whole ledger |
| A follower that is behind stops acknowledging | Its lag moves from the state to the log. When it is next needed for a quorum, every write waits for it |
| **Two may fall behind, as two may fail** | Chosen, as three rules |

The first two were reasoned about and not built. The rules are in [the manual](../../docs/internals/ledger.md#followers-that-apply-slowly). None touches what is saved or who may vote, so the Promela model is unchanged.
The simulator has a second mode in which followers stall, and its first mode's faults are as they were.

With three slow followers the lag now stays at 8 MiB, and writes resumed after 0.41 to 0.50 s. The price is that the ledger then goes at their pace: 10,000 to 11,800 a second where it had saved 16,500.

## What went wrong

At first one limit served both for holding bulk and for standing. But held followers hover just under that limit, so one of them was still elected, and writes waited 2.8 s. Standing has a lower limit now.
It costs nothing, since a replica would have to apply the same entries before its first answer.

A follower went on applying while it copied the state, which starved the copy. It took over 20 s, and was as far behind as before when it ended. The follower now stops applying, and in
two minutes at 44,000 a second it took a copy every 30 s, and its lag was never seen above 10,800 entries.
