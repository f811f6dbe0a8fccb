# Six scripts of the known bugs that needed a port

Each original waits for something that a fix has removed on purpose, so it ends with no verdict. [The patch](../bugs/scripts/six-ports.patch) changes only that step, and loosens no verdict. All six ports pass.

| Script | What the original waits for | The port |
|---|---|---|
| `removal_takes_confirmed` | A restarted member confirms a later line while a peer is absent | The new member confirms that line. `--pair` still cannot run, since a pair confirms only with both members |
| `pair_with_liar_model_stalls` | One member of a pair confirms alone | It waits for `accepted` |
| `send_all_eats_payload` | An idle stream ends when its node restarts | The stream may also go on, and an error no longer excuses a lost alarm |
| `interrupted_rollout_unchanged` | A change is signed although no controller answers | It gives `--offline` |
| `long_lines_interleave`, `rotated_events_lost` | A node takes a FIFO as its input by default | They give `--one-writer` |

The same patch holds the ports that the upgrade steps of 0.8.0 need. Apply it with `patch -p1` in a copy of the scripts' folder.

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

With these, 246 of the 250 scripts pass. The three of `scale2` show their bugs, which are open. `backlog_idles_workers` gives no verdict, since its backlog never has 40 jobs queued.
[A second reader](review-of-the-switch.md) found no verdict loosened. The ports of `half_held_branch_splits` and `false_totals_fill_disks` attack less hard than their originals.
