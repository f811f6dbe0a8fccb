# A second reading of the last changes to the tests of 0.8.0

Every test, judge, case and limit that was changed or deleted after ad3b774f was read apart from its author, to see whether it is as strict as before. Since most test files moved, the definitions were compared by name and syntax tree, and the collected tests by id and marks.

## What was weaker, and has been mended

| Test | What was wrong | Now |
|---|---|---|
| The ledger's simulation of old machines that start again | A new `return` stood before its last step, so it no longer checked that the ledger recovers | It checks again, and all 80 runs pass. No other unreachable statement is in the source, tests or benchmarks |
| `a_liar_claims_slots_before_its_key_is_retired_and_fills_them_later` | The claim never arrived. The case dropped one message of a status, and the simulator then drops the rest of that status too | The claim arrives, and the case asserts that it is believed. The product passes |
| The cases of a pair's proofs and retired keys | Of 13 further mutants of `pairs.py`, nine survived all of them. One skipped the signature on the proof of a count | `cases/claims.py` catches six. The other three are below |
| `test_a_site_and_two_liars_get_a_plan_within_a_limit_on_sends` | Its limit was doubled when the annealer's steps were halved, but a committee's steps do as much work as before | It has 400 steps again, and needs 77 |
| The judge of progress | Its new excuse covered every broadcast of a closed epoch, though the product waits only for a strong set of the first open one | It asks for just that. No seed of 3,000 with upheavals fails by it |
| The checker's arguments in docstrings | Two steps were lost: why placements with the same cut may be merged, and that rules with `next` keep their targets apart | Both are back. The rest says what the old page said, premise for premise |

The three mutants that survive take a retired key's header as a proof, which the next clause then ignores; take a mark that is lower than the last; and answer a question about epochs that do not exist. No case covers those clauses.

The sweep for the narrower judge found seed 31002086, in which health named the running members that had not drained, and not the absent one that held them up. That is fixed.

## Looser on purpose

| Change | Why it stands |
|---|---|
| The judge of progress lets a broadcast from before a change wait for its verdict, although its stream has confirmed others | The product now waits there, since it could otherwise reverse two confirmed broadcasts. The excuse holds only without a strong set or an attest, and health must name an absent member |
| Under uniform crash faults, a lost vote takes the end of its first status with it | A member sends that end only after the votes, on one connection, so no network can do otherwise |
| A page of changes may have 3 MiB, and not 2 | Its budget went from 1 to 2 MiB, and the slack is the same. A first listing keeps the old limit |
| The recorders' judges accept a refusal that becomes void, and a request with no bounds | Only after a withdrawal, which must list the refusal. They do not check that the withdrawn build is the one that prepared the request |
| The controllers' recorder allows `missed` after a share of higher versions, and not after a share that was sent later | The simulator's judge and the product always counted so, and the promise was reworded. The two differ only for a broadcast from an outranked folder |
| The commands' recorder allows `none-found` under `--time` | The manual does too, as does the batches' judge. It now demands that the search had that time, and that no known plan serves |
| The simulator's test of idleness starts again after each event of a liar's name | A liar can release its own broadcasts whenever it likes, and members must write them down. The limits are the same, and they are applied after a minute whatever happens |
| A forsaken shard may store more states while it rests | It must now expand none, which is what resting means. In the test's run it stores four more, 0.1 s after the first reading, and then none |
| The test of a construction's shortcuts is given its voters | It had passed by a draw of one in fifteen. It tests the shortcuts as before, and no longer that good voters are drawn |
| Three tests of built starts and walks on networks, and two of the policy's motifs and settling, are deleted | Their code is too |
| The case of a pair's folder without proofs is deleted | Its code is too. No release wrote such a folder |

## As strict, or stricter

- **Collection.** All 10,702 earlier tests are still collected, but for those that were renamed, given another parameter, or named on this page. None lost a time limit. Only `tests/core/test_model.py` lost its `slow` mark, which it had by accident.
- **The controller's simulator and model.** An excuse for images is gone, and one limit of the model became a case that holds. Two expected failures became tests. One mutant moved to a new case, since signed marks now stop its old case a second way. The old case fails if both guards are taken out. The case of marks that must spread had relied on a bug for its scene. It now asserts that scene, and still catches its mutant.
- **Shards.** Three planted bugs still run without checkpoints under the old demand, and now with them as well.
  The checkpoints' recorder was briefly held to seven kills a check. It has no bound again, since the product was fixed.
- **The ledger.** The two tests of a resumed copy became three on real tables, which also match the inode.
- **The fault tests.** Their large commands are random bytes, and as large as before once compressed.
- **The scheduler.** Four tests list their groups in falling order of size, since a batch now begins with the largest. Their assertions are unchanged.
- **The manual.** The export under two fault models, which the old tutorial's test checked, is in the test of the page on searching.

## Earlier changes that had had no second reader

- **The search's doubled step limits.** The annealer's step did go from 20,000 units of work to 10,000. The tests that use it need at most 581 of 1,200 steps and 94 of 200, so they would even pass the old limits. The counts are the same in each run.
- **The relay test's set-up** drops a connection until the near end has dialled the new one. That is the same precondition as before, and what the test then demands is unchanged.
- **The learner's judge** makes the same comparisons. Its twin was the product's own class before the change too.
