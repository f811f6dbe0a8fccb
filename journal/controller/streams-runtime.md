# The real runtime on the machine with streams, and the switch

Before the switch, subclasses in the testbed put the real driver, links, relays, socket and `node` command on the new machine, so that the runtime's tests and the benchmarks ran on either machine unchanged.
Commit 551d7cc1 has them. The product has run the new machine since b1b60faa, and [its speed](streams-speed.md) was then measured on a quiet machine.

## What real sockets showed

- A member showed `up` before a quorum had listed its stream. Cut off in that moment, it accepted nothing. It is now `recovering` until then.
- A copy of a folder sent ordinary broadcasts after one peer had answered, because every stream that it saw was its own. It now waits.
- A cut-off origin signed only a quarter share, so on standard input an alarm's `accepted` waited behind lines that it had passed. Those are now signed up to three quarters of a share.
- Behind a satellite link a member fell ever further behind a load of 16%. The shortest round trip came from a body's short last piece, so every full piece looked queued, and one was sent at a time. The allowed queue is now a quarter of the round trip, as in the old machine: 75 of 75 records in time, against 53.
- On a sparse network a removed member never left. It used to hand over to one neighbour, but must now hear from a lasting set of the new epoch, with which it may share no certificate. See below.

## Routes for removed members

| Option | Outcome |
|---|---|
| Route within the last certificate that lists both | A removed member and a new one have none. |
| The cheapest route over the links of all open epochs, with the router's record of failures | That record is kept for each certificate, and a second would double it, for routes that last seconds. |
| **A random route over those links, through members that are connected** | Chosen: `detours.py`. No dead or lying relay is drawn for ever. |

That let the epoch close, but a member whose neighbours were all removed too still never stopped: they had left, or had dropped its relayed connections, before it heard of the closing. So a relay now serves a key that has lost its seat, unless it is
gone, if the other end has a seat. A removed member also goes on relaying until those connections end, for ten seconds at most. One that is cut off at just that time is told by nobody, and must be stopped by hand.

## Speed and traffic against 0.7.0, before the switch

From `benchmarks/controller/targets.py`, with the two taking turns on 32 cores that other work kept at a load of 85 to 120. So only processor time and bytes mean much. **The p99 is not established, and must be measured on a quiet machine before the switch.**

| Figure, run by run | 0.7.0 | Streams |
|---|---|---|
| `rate`, 60,000 alarms: processor seconds | 24.3, 23.7, 26.0 | 23.3, 22.7, 23.7 |
| The same: alarms a second | 4,782, 9,522, 6,582 | 7,393, 8,302, 14,794 |
| `loopback`, 5 s: p99 in ms | 570, 668, 2,356 | 3,113, 290, 5,796 |
| The same, once, at a load of about 45 and before the last changes to the rules | 393 | 100 |
| `idle`: bytes a second | 392, 392 | 294, 294 |
| `lone`: segments, of a bound of 85 | 85, 85 | 85, 85 |
| `lone`: bytes | 13,422, 13,138 | 23,846, 22,760 |

An earlier run of `lone` on the new machine sent 14,208 bytes. Whether load or a later change of the rules made the difference was not traced. `sites`, `spam` and `files` were not run, and no profile was taken.

Two more things were worse:

| What | 0.7.0 | Streams | Cause |
|---|---|---|---|
| An origin's urgent alarm beside its own 256 KiB setting, on an uplink of 2 Mbit/s (`benchmarks.controller.links --n 7`, one run each): median and worst | 96 and 244 ms | 373 and 1,147 ms | The least window is one piece of 16 KiB on each of six links. With `piece_bytes=2048` it is 99 and 304 ms. Pieces should start small and grow. The old machine then needed to tell a stall from a queue, or a busy member kept them small. |
| The reported bytes of a lone alarm on all links of `ring-15` (an upper bound) | 46,931 | 63,760 | A count names its stream in 24 bytes, and may be told twice: once reached, and once stable. |

## The scripts of earlier bugs

The 32 scripts about the controller's losses and its programs, all but the one about upgrades, were run once on the new machine, as real processes. One showed its bug, which is now fixed (`satellite_link_starves`, above), and 20 more passed. A first run of ten of them was void,
since their rig replaces `PYTHONPATH` and so ran the old machine. Take that out of the rig to repeat this. The other eleven gave no verdict:

| Scripts | Why |
|---|---|
| `false_totals_fill_disks`, `one_hole_skips_history`, `last_round_kills_pair`, `redialling_liar_stops_lane`, `half_held_branch_splits` | Their Byzantine members are built on the old machine. The last says "ok" of a run in which nothing was delivered. |
| `new_key_overtakes_old` | `keys --new-key` does not yet write `gone`. With `gone`, the case passes in `test_on_streams.py`. |
| `removal_takes_confirmed` | It waits for a confirmation beside a dead member of three, which now takes `--gone` or `attest`. |
| `blank_member_counts_itself`, `start_gives_up_its_past` | They need libfaketime, which the machine lacked. |
| `added_member_warns_for_ever`, `site_survivor_shown_as_covered` | They timed out on a loaded machine. Both begin with a search. |

## The old machine's tests

The old machine had about 600 tests. Most guarded rules that no longer exist: rounds, forks, handovers, wills, claims and the serving of old history. The rest were compared with the new cases by name.

| Tests | What became of them |
|---|---|
| Slow, long and stalling links, slow members, pacing, a full disk, traffic and health | Ported to `tests/controller/traffic`. [They showed five regressions](streams-speed.md). |
| Quorums, the margin and the store in memory | Moved, with lasting sets checked against their definition. |
| A member on a discarded certificate follows later files on its own folder | Deleted with the behaviour. No number is signed twice any more, and a member that holds a rival needs an empty folder. |
| Five on removed members | Replaced, since a removed member now stays until the closing. |
| The count of `missed` is exact | It is now a lower bound. The test demands that the reported ranges hold exactly the versions that are lacking. |
| Lines that an urgent one passes on standard input | Three quarters of a share hold eight of the test's lines, not nine. |
| A lone alarm's frames | Under a `uniform` model with liars it takes one more status for each pair, by rule 6. |
| An emptied member under load is `up` everywhere within a time | It must be `up` in its own view in that time, and at its peers a heartbeat later. |
| An alarm's reported bytes are not far above the real ones | The slack now includes the second count that the last few members need not send. |
