# The real runtime on the machine with streams, and the switch

`testbed/streams_runtime.py` puts the real driver, links, relays, socket and `node` command on the new machine, by subclasses. `testbed/on_streams/python` is a Python in which every `Controller` is that subclass, also in child processes.
So the runtime's tests and the benchmarks run on either machine unchanged. `tests/controller/runtime/test_on_streams.py` runs in CI.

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

## Speed and traffic against 0.7.0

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

Two more things are worse, and open:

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

## The switch

In `src/rbfoundry/controller`:

| File | Change |
|---|---|
| `driver.py` | Import `Machine`, `Reader` and `has_run_on` from `streams`. Pass `drained=group.drained or ()` in `_open_machine`. Take `_leave` and `_stays_until` from `StreamsController`. Delete `links_class`, the attribute `has_run_on`, `expiry_of_resent` (also in `daemon.py`) and the call of `expire_unsent`. [The migration](streams-migration.md) has further steps here and in `disk.py`. |
| `controller.py` | Import `Reader` from `streams.readers`. Pass `group.drained or ()` to `machine.reconfigure`, and delete `_give_files`. |
| `links.py` | Import `Machine` and `MAX_FRAME_BYTES` from `streams`. Delete `router_class`, `_FORMER_PAUSES`, `is_awaited` and every use of `machine.former`. |
| `router.py` | Take the methods of `StreamsRouter`. Delete `served`, and every use of `machine.leaving` and `machine.former`. Define `Relays` here. |
| `sending.py` | Import `Machine` and `Turn` from `streams`. `drop_turn` does nothing there, so delete it. |
| `traffic.py` | Replace `_frame_sizes` with `frame_sizes`, and delete `receipt`. |
| `machine/` | Move `store.py`, `effects.py` and `quorums.py` up, and delete the rest. |
| `config.py` | Delete the fields of `Limits` and `Timing` that only the old machine reads. |
| `channel.py` | Raise `VERSION`. Otherwise members of the two machines connect, and take each other for Byzantine. |

`keys` and `fleet` must write `gone` and `force` from the same commit on. Without `gone`, an old key keeps its seat as a dead member, so a renewal beside one stopped member confirms nothing.

`live/` and `chaos/controllers/liar.py` use the old machine's insides, and need their own port first. Delete `testbed/streams_runtime.py`, `testbed/on_streams`, `Rig.controller_class`, and the fixture in `test_on_streams.py`.

All other tests in `tests/controller/runtime` pass on the new machine as they are, but for these:

| Tests | Why | Step |
|---|---|---|
| Five in `test_leaving.py`: `restarts_with_the_new_files`, `only_one_of_its_neighbours`, `is_told_though`, `hands_over_through`, `a_relay_closes` | A removed member now stays until the closing. | Delete. `test_on_streams.py` has the ports. |
| `test_half_a_delivery…`, `test_callers_are_told…`, `test_members_dial_only…`, `test_a_link_of_the_running_epoch…` | They use the old machine's insides or limits. | The same. |
| `test_a_peer_that_was_away…[50000]` | `count` is now a lower bound. | The same: the port checks the range of versions. |
| The two `…found_no_room` in `test_input.py` | Three quarters of a share hold eight of their lines, not nine, and a removed member also answers the last line. | Expect 9 unconfirmed, 8 accepted and 12 refused, and 22 answers after the removal. |
| `test_a_member_on_an_abandoned_certificate_follows…` | No number is signed twice any more. A member that holds a rival certificate needs an empty folder. | Delete. `test_edges.py` has that case. |
| `…links_carry_the_bytes_that_are_reported`, and the test after it | The sizes differ. The report was an upper bound on the link that was examined, but 24% above what it carried, which fails the test's lower bound. | Work out when a count and its stable count share a message, in `spared`. Not done. |
| `test_confirming.py`, `test_links.py`, `test_programs.py`, `test_turns.py` | They import names from the old machine. | Import `Wait`, `MAX_MESSAGES` and `Again` from `streams`. |

In the manual, `controller-starts.md` is rewritten from the rules, and these change: rounds and `recovering` in `controller.md`, `missed` with `first`, `last` and a `count` that means at least, and in `controller-io.md` an urgent line's
way past others, which now ends at three quarters of a share.
