# Live runs on a controller that mends wrong protocols

## The problem

The controller that is built on hash chains delivers a broadcast in three ways besides the protocol: when an honest set
vouches for it, when any member names it in a handover, and as the ancestor of a later one. It also refuses whatever its
origin has not signed. Each of these hides a wrong protocol. With the drills switched off, `send M to all; deliver` under
`crash:2` would end with equal sets at every program, because the handover spreads what a crasher left with one node.

## Options

| Question | Option | Outcome |
|---|---|---|
| What is judged | The programs' sets, after the change of epoch, as release 0.5.0 did | Rejected. The change cures every lack. |
| | Each instance, before the change, with no vouches | **Chosen.** An origin also logs each instance that it begins, so one that nobody decides is seen. It costs a fourth audit, about 10 ms. In 0.5.0 only a test judged the storm this way. |
| Forgeries | Check no signature, and let liars build real batches in honest lanes | Rejected on paper. A correct protocol may relay a forgery that it never delivers. The batch is then a head, so the handover delivers it, or its origin signs on top of it. That is a false `violated`. |
| | A forgery is a marked hash that counts as held | **Chosen.** It meets every rule of the protocol, and is in no chain. It takes one overridden method. |
| Holding vouches back | Keep statuses at the receiver, and release them later | Rejected. A status names no epoch, so one that is released after the change would be misread. |
| | A node lists no vouches in the first epoch | **Chosen.** It needs no order to end it. |
| The liar's batches | Keep them beside the machine, and serve them by hand | Rejected. |
| | Put them on the liar's own disk | **Chosen.** Its machine serves them and hands over both sides of each fork. |

The last choice went wrong once. `chaos controllers` put its falsely signed batches there too. The liar then showed them
in every later epoch, its peers ignored it for good, and the later attacks tested nothing. Those now stay in memory.

## Cost

The first working run took 2.4 CPU seconds at n=16, where 0.5.0 took 1.7 on the same busy machine.

| Change | Gain at n=16 |
|---|---|
| A certificate's roster is checked in linear time. Each member parsed every peer's copy, with 240 address parses each | About 0.65 CPU s |
| One status for each link and epoch while the clock stands still; one liar straddles the epochs, not all | 300 to 500 of 4,500 frames. The time was within the noise |
| The host passes a node's setup on without reading it, so it checks no certificate | About 10 ms of wall time |
| The first epoch begins without `Ready` | Two rounds of 240 frames, by count. Not measured alone |

We expected the signed handshakes to be the largest new cost. They are about 0.13 CPU s.

Side by side on a quiet 32-core machine, three times each, `benchmarks/live_cost.py --runs 6` took 22.6 to 22.9 s with
0.5.0 and 22.3 to 23.9 s now. It took 86 to 89 CPU seconds, and now takes 90 to 93. So the wall time is about equal, and the CPU
time is 4% higher. With liars at n=16 it is 12 to 18% higher, because each side of a fork is handed over by every member to every other.
