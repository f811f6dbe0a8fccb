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
