# An unsafe change is signed if it is also the upgrade from 0.5.0

Status: fixed

Rank 1. Found by the testing of the operator's tools, on real processes (`journal/bugs/scripts/tools/upgrade_signs_unsafe_change.py` at 3b2959cd, with 0.5.0 as `RBF_OLD`).

**How it showed.** A rollout of 0.5.0 has four controllers under `byzantine:1`. The inventory replaces three of them, and today's dry run and apply call that `changed`. All start as the message says.
The three new controllers lack all 80 confirmed broadcasts and get no `missed`, and `fleet status` says `ok`. With one replaced, it gets them all.
`keys --after` signs even the replacement of all four, which 0.5.0 refuses because "no member would stay to hand over the history".

**Promise.** `keys` and the rollout refuse a change that could lose a confirmed broadcast. A member that joins later gets the old history from its peers, or a `missed`.

**Cause.** `Decider._next` and `keys` pass `after=None` to `make_group` for an earlier release's group, so `check_change` never runs. A new member takes old history only from more holders than may lie, and says nothing if too few have it.

**Fix.** Both call `check_upgrade`, which applies `check_change` with members matched by name. Old history counts like a closed epoch, so enough must stay to outvote the liars about it.

**Tests.** [The archive](../controller/streams-migration.md) has since replaced this fix and its tests. See `tests/controller/migration`.

**Later.** A reading of the fix found that a replaced device which keeps its name counted as staying. One that `--new-key` names now counts as leaving, in `keys` and in a rollout. Nothing else in the files can show a replacement, since every key is new and a member may move.
The test is `test_keys_counts_a_replaced_device_as_leaving_in_an_upgrade`.
