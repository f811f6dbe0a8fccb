# Trying to break cut links, locked keys, inventories and named readers

Status: fixed, but for what is listed as open

Everything ran on the real programs, as separate processes. The scripts are in `journal/bugs/scripts/cuts` at 3b2959cd, and take the program from `RBF`.

## What was found

| How it showed | Cause | Script |
|---|---|---|
| A hub with two spurs was `found` against the loss of any site, once one node's share of the routed link was marked as slower | The exception had no `via`, and so became a fibre of its own. The contract said so too | `exception_drops_its_route.py` |
| `fleet status` said `outside model` a minute after two short cuts had been mended | A pair kept its detour for ten minutes, and a detour counted as a cut | `mended_link_shown_down.py` |
| A rack of three retired units, merged and saved as CSV, left out only the first when it was answered with `skip` | A blank counted as a ditto for the question, but not for its answer | `merged_rack_is_half_skipped.py` |
| An interrupted `passphrase --remove` left a bare key in a temporary file, which the next locking passed over | Nothing swept temporary files | `bare_key_outlasts_locking.py` |

Each script passes since its fix. A column "Position" that raised no question, and two forms of a workbook's cell that read as blanks, were fixed too.

## What held

| Tried | Result |
|---|---|
| 1,025 requests to one cluster, on networks of three or four sites that differ only in `via`, `circuits`, tariff or order, with and without `--from` | A checker with its own placements and runs found no false `found`, `impossible`, price or delay. Its liars are only silent |
| 64 plans under other circuits or faults: local, unreduced, sharded and cluster checks, replays, exports with CaDiCaL, and 11 live runs | All that finished agreed |
| A new `via` or `circuits` under a saved answer, a bundle, a proposal, a rollout, a roll-back and a dossier | Each was refused, blocked or shown as a gap |
| A ring, a ring with a route, and a mesh for one liar, with links reset or silent and members killed under load | All 51,690 confirmed broadcasts arrived everywhere, once and in order. No member lied |
| A first start, a lost folder, a cold start, new plans, a new key and a closing, each with a link cut | All went through |
| Killing the locking and unlocking of rollouts of 0.6.0 and 0.7.0, 12 rounds of 96 keys | No key was lost |
| Two named readers and standard output under 80 kills, stops, pauses and rivals, on a folder of 0.7.0; 2,500 writers that leave 50 MB | No event was skipped, and none was a `delivery` twice |
| Sixteen answers of a proxy, at the submit and at a poll | Open work was always named. A proxy's error that has a coordinator's JSON form is taken for the coordinator's |
| Repeated options, 13 spellings of keys of small order, wrong tokens at every role's metrics, and 119 other ways to save two inventories | Nothing was silently taken |

The wrong guesses were that a plan would be reused across networks with other cuts, and that a paused member would leave links that look cut.

## The scripts of the known bugs

With [their ports](../testing/ported-scripts.md), 244 of 250 behave, and all could run. Four in five ran only on b4b32a3d, before the fixes above. Two need libfaketime. These six still show, and each was known:
`two_hops_none_found`, `ring_of_five_none_found`, `large_ledger_runs_out_of_files`, `backup_of_large_ledger_unseats_leader`, `old_worker_names_slow_takeovers` and `backlog_idles_workers`.

## Open

- A run without a terminal cannot tell "Scrapyard" from a group, and the argument for that holds. But it could wait for `groups."confirmed"`, as it waits for an answer about codes. So this is a choice, and no limit of every system. `--rollout` without a dry run signs keys for such a group with no proposal.
- A dry run calls a group on a network `clear` although its budget is below one message for each other node.
- A comment inside a workbook's value cuts the number short.

## Not tried

Real liars on controllers while links are cut; removing a member behind a cut; networks of more than eight nodes; a restore or a withdrawal between requests with cuts;
Spin and TLC on exports with cuts; the questions at a terminal; the console; and protocols that rest on the origin's signature.
