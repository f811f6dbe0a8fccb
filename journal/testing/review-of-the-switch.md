# A second reading of the tests that changed with the machine of streams

A test or a judge that is changed must be as strict as before, and someone who did not write the change must check that. This reading covers `tests` and `testbed` from commit 551d7cc1 to the switch
and the ledger's new first start, and the ports of the scripts of earlier bugs.

## What it found in the machine

The simulator had no pair under `byzantine:1`, and the old machine's three tests of that group were deleted. `Quorums` treats such a pair as `crash:1`, so the liar alone is an honest set.

| Lie | Result before the mend | Test in `tests/controller/streams/test_behaviours.py` |
|---|---|---|
| A count and a mark beyond what the correct member has signed in its own stream | That member reports `missed` for broadcasts that never existed, and its next broadcast stops it with a `RuntimeError`. | `the_liar_of_a_pair_cannot_make_the_other_skip_slots_of_its_own_that_it_has_not_signed` |
| A bundle of the liar's choice, under a certificate that names none | The correct member runs it. Release 0.7.0 refused. | `a_member_runs_no_bundle_on_the_word_of_a_partner_that_may_lie` |

The ported script `last_round_kills_pair` shows the first on real processes, and so does its control, since any number will do. The second was shown on the real machine in one process. Neither the count nor the mark alone stops the member, so a first test that sent one lie at a time passed.

Both are mended, and the script passes. In 250 random runs of such lies and restarts, nothing then stopped the member and no broadcast was lost. In 123 it still reported `missed` for broadcasts of its own that never existed.
The mend covers only the running stream. For an earlier one, the member cannot tell a lying partner from a correct one beside its own old image.

## The simulator's allowances

Most are narrower than they were, or follow from a choice that the manual states. These forgave more than their arguments. Each narrower form was tried on new seeds, on the written cases and on the judge's own tests.

| Allowance | What it forgave beyond its argument | Narrower form | Seeds |
|---|---|---|---|
| Another folder may have drained in the member's name | A folder that began after the verdict | It must have begun by then. | 2,700 |
| `unconfirmed` beside a rival stream | A rival of equal rank and a lower id | The rival must be higher, as in rule 7. | 2,700 |
| `replayed` if an honest set had the broadcast first | Members that got it only afterwards | They must have had it by then. A first form overlooked renewed keys, and raised one false alarm (seed 7002137). | The cases and the seeds in CI |
| `recovering` under `uniform` | Any member whose name had ever had another folder | Only a blank folder, an image or a second copy | 2,700 |
| An alarm may be slow | Whoever called itself `recovering`, and every member without a bound if one had a small `inline_bytes` | The member must be a fault, and the bound is two seconds. | 2,700 |
| A newcomer may need `attest` after a closing | The manual states no such wait. | Taken out | 1,800 |
| Among liars a member behind a longer link may miss a share | Every member, in a third of the seeds | It stays, since seed 306735 of an earlier sweep needed it. | 1,800 did without it |

The seeds were 7000000 to 7000899 and 7001000 to 7002799. So few do not show that an allowance is never needed.

One allowance could not go. A removed member's unranked broadcast may be `unconfirmed`, which 6 of 1,800 seeds needed. The four that were read had a member out of reach. The judge does not ask for that, so a written test now demands `confirmed` when all are in reach.

## The list of what no runtime can avoid

Items 3, 5, 6 and 7 withstood an attempt to refute them. The rest claimed too much.

- **Items 1 and 2** assume that a vote may leave before peers have saved it. A runtime could save each vote at a quorum before casting it, and ask a quorum at each start. It gets the vote back whenever two quorums share a member that is
  neither the voter nor faulty. Under `byzantine:2` of seven, a lost folder could then recover beside one dead peer. Under `byzantine:1,crash:1` of nine, an image would not vote twice, though among six it still could. The price is a round trip to all before each vote.
- **Item 4** named only absent holders. A holder that is connected, and whose count waits for the heartbeat, has the same effect.

## The other changed tests

| Tests | Verdict |
|---|---|
| The cluster's judges, for signed protocols | As strict. The bounds are still written twice and compared, and a signed answer must also match the unsigned ones. |
| `chaos controllers`: closings | Looser as documented. A forced closing is now tried only while the load pauses. Past a sleeper, the removed member is killed, so only the other faults check that it exits. |
| Live runs: planted bugs, the audit, delays | As strict. Two planted bugs accept one more kind of violation, and each must still be caught. |
| Certificates, rollouts, migration | Looser only where a documented behaviour changed. The refusals of another group's folder moved, and are all there. |
| `missed` by range, eight lines in place of nine, bytes of votes and statuses | Looser as documented |
| The hung disk | It no longer ended in a rest. It does again, and passes. |
| The cluster's restore step | As strict for the restored records, which are read after the other ledger's disk is back. It no longer has that disk at the first start, so a test on real processes now attests beside it and checks that nothing is taken from it. |
| The ledger's simulator | As strict, except that no disk is wiped before a first start, as documented. The wait for the original's start has a deadline, and missing it is a violation. |
| Three cases of the model | They left CI, because their states grew. |

Nobody had listed these, and none hides a fault: the removal of `check_position` from the calls that meet a failed disk, with the call itself; `chaos` left out of the test of help texts; one more answer in the test of a removal's urgent line; and 1,000 seeds in place of 500 to catch the ledger's planted errors.

## The old machine's tests

Their names were compared with the manual, and the bodies of the likely gaps were read. `test_behaviours.py` has what was missing. It covers the labels of events at new members and from removed ones, prefixes across a change, 70 open epochs, a change to more liars beside an absent holder,
rival operators, the end of an attestation, four states of health, and liars that flood, send wrong bytes or sign odd headers. Six clauses were taken out of the machine in turn, and these tests caught each.

Still without a test: a liar that serves just fast enough to draw out a start, a sole holder whose link keeps breaking, and a removed member that cannot dial on a sparse network while it holds the only copy.

## The scripts of earlier bugs

No port loosens a verdict. These are weaker than they could be:

| Script | Why |
|---|---|
| `half_held_branch_splits` | The victim can now fetch the hidden batch from two correct members, so it never skips. The simulator's test forces the skip. |
| `last_round_kills_pair` | It creates its bug, but its control lies too, and so is no control. |
| `removal_takes_confirmed` | It attests both members even in a pair with no fault, where no wait should need it. |
| `upgrade_then_lost_folder` | Without the archive, `missed` always satisfies it. Nothing demands the alarm itself when the archive is given. |
| `false_totals_fill_disks` | Its liar's streams name their predecessors truly. |
