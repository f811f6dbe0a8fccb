# Scripts of the known bugs that needed a port

Six originals each wait for something that a fix has removed on purpose, so they end with no verdict. [The patch](../bugs/scripts/ports.patch) changes only that step, and loosens no verdict. All six ports pass.

| Script | What the original waits for | The port |
|---|---|---|
| `removal_takes_confirmed` | A restarted member confirms a later line while a peer is absent | The new member confirms that line. `--pair` still cannot run, since a pair confirms only with both members |
| `pair_with_liar_model_stalls` | One member of a pair confirms alone | It waits for `accepted` |
| `send_all_eats_payload` | An idle stream ends when its node restarts | The stream may also go on, and an error no longer excuses a lost alarm |
| `interrupted_rollout_unchanged` | A change is signed although no controller answers | It gives `--offline` |
| `long_lines_interleave`, `rotated_events_lost` | A node takes a FIFO as its input by default | They give `--one-writer` |

The same patch holds the ports that the upgrade steps of 0.8.0 need. [A note beside it](../bugs/scripts/README.md) says how to use it.

| Change | Scripts | The port |
|---|---|---|
| `node` reads standard input only with `--one-writer` | Three rigs and four scripts | They give that option |
| An option takes one value | `fleetlib` | It leaves out its own `--time` if the caller gives one |
| Every role is told its ledger | `token_key_is_file_bytes` | Its second credentials folder also gets `ledger.name` and `metrics.token` |

It also holds [the ports of the ledger's scripts](ledger-ported-scripts.md).

## Ports to the controllers with streams

| Change | Scripts | The port |
|---|---|---|
| The wire has no fetches, handovers, totals or rounds | `redialling_liar_stops_lane`, `one_hole_skips_history` | The liar answers pulls as badly as it answered fetches |
| | `false_totals_fill_disks` | Receivers add up sizes themselves. The liar opens a stream for each share, and shows no marks |
| | `half_held_branch_splits` | The liar hides a batch from one member and calls it old. A run in which nothing is delivered, or nothing hidden, now gives no verdict, where it passed |
| | `last_round_kills_pair` | The liar claims the greatest epoch, rank, counts and marks that the wire can carry |
| After a change, `confirmed` waits for a strong set | `removal_takes_confirmed` | The new member is attested before the last line, which only marks the end |
| A closing waits for absent members, and health says so | `growth_blocks_new_members`, `model_change_splits_set` | They accept exactly those two warnings while they set the scene |
| An emptied member is `recovering` until all peers have answered, and one that lacks a batch is `behind` | `equal_histories_stuck`, `rot_forges_delivery`, `ninth_epoch`, `skipped_epoch_splits_set` | Only those members may be in those states while the scene is set |
| An upgrade needs an archive | `upgrade_then_lost_folder`, `restored_rollout_makes_rival_group` | They make one. The emptied member must report `missed` without it, and get the alarm with it |
| A rollout in one step signs only for confirmed groups | `fleetlib`, `rerun_undoes_roll_back`, `site_survivor_shown_as_covered` | They pass a mapping file that confirms all groups |
| Nodes print no warning of a fork | `dead_liar_is_confirmed` | It counts the nodes that logged votes for two batches in one slot of the storm |

With these, 246 of the 250 scripts passed. The three of `scale2` showed their bugs, which have been fixed since, and `backlog_idles_workers` gave no verdict.
[A second reader](review-of-the-switch.md) found no verdict loosened. The ports of `half_held_branch_splits` and `false_totals_fill_disks` attack less hard than their originals.

## The last ports for 0.8.0

| Change | Scripts | The port |
|---|---|---|
| The cluster's messages, clients and times moved from `net` to `cluster` | Five files of `learning`, `scale` and `scale2` | Their imports follow |
| Large commands are compressed, so 27 MB of one letter no longer pushes the log's start out | `failed_install` | It writes 28 MB of random bytes. No other script needs a long log of this release |
| A snapshot's file is synced before it has its name | `failed_install --control` | The failing sync is that of a file which is arriving |
| None that was found. The script had once ended with no verdict, but its unchanged steps ran five times here | `full_disk_disputes_sound_protocol` | Filling the disk races with the live runs' writes, which is the likely cause, so it now tries again. It also gives no verdict unless a node has met the full disk |
| None. It once reported that the origin lacked its own broadcast, 6 s into a wait of 40 | `growth_blocks_new_members` | It waited for the four new members, and then read all six at once. In 24 runs the origin's event came from 28 ms before the last of theirs to 1 ms after. It now waits for all six |
| The same backlog makes about 210 jobs in place of 540, and never has 40 queued | `backlog_idles_workers` | It counts waits while eight are queued or running. It compares them with the short jobs only, since the live runs would now hide any wait under 1.5 s |

The runner also gained `--logs` and `--list`. `stricter_judge_lib.py` is not one of the 250, and is not ported, since it extends a simulator that is gone.

On 5b02f049, 249 of the 250 behaved, in one run with no repeats. On 057317fd, all 250 controls passed: 248 at once, `failed_install` with its port, and `newest_python` once it could reach the package index.

The one that does not behave is `backlog_idles_workers`. With its port, it shows its bug again, as it did in 0.7.0. It is [a known miss of speed](../requests/incremental-scheduler.md). These runs were side by side on 32 cores, at a load of about 60:

| Build | A worker's median wait between jobs | All 9,900 requests answered after |
|---|---|---|
| 0.7.0 | 32 and 61 ms | 27 and 36 s |
| ad3b774f | 372 ms, and once no verdict | 33 s |
| a9f881e2 | 176 and 212 ms | 26 and 28 s |
| a9f881e2, with 60 requests as the control | 4 ms | 13 s |

## Ports to 0.9.0

The originals have taken in most of the ports above, so the patch now holds only the rest, and these.

| Change | Scripts | The port |
|---|---|---|
| A start waits for a strong set | `controller/rig`, `growth_blocks_new_members`, `after_gives_replayed`, `skip_breaks_order` | The origin is attested beside absent members, and the new warning is no fault |
| A pair under Byzantine faults is refused | `pair_with_liar_model_stalls` | It expects the refusal |
| A body that nests too deeply convicts its origin | `liar_lib` | The liar finds its depth with a copy of the earlier decoder, and does not wait for ever for a confirmation |
| A closing waits for enough new members | `closed_slot_blocks_lane` | The new members start after 20 s. The old ones must still leave, and the liars must be alive at the end |
| A dossier names the digest that health shows | `dossier_hash_differs_on_device` | It compares that digest, and the bundle's hash |
| Modules have moved | `doubts_lib`, `dispute_lib` and the stand-ins | They import the new names |
| A run that was stopped passed | `hub_makes_links_quadratic` | A run that is stopped at the CPU limit now shows the bug |
