# A fourth reading of the controller's tests, and of its status query

This was made apart from the code, on 2fccb957. It covers three changes that had loosened the simulator, the fixes of [the last known issues](../controller/last-known-issues.md), and the status query.

## Loosened and replaced tests

| Change | Was the old test wrong? | Verdict on the new one |
|---|---|---|
| After a lost folder, a line may be `missed` instead of `confirmed` (3db32e93) | Yes. The design lists that loss | **Too wide.** One lost folder excused every later line that grew old. The place must now have been old through the lost folder's batches, or closed before the line was signed |
| A quorum of any certificate up to the latest may confirm (fd78b1f9) | Yes. A member can pass an epoch within a commit | **Too wide.** It accepted certificates that the origin had left or never ran. Only the one that it runs counts now, or those that this commit passes. Our first version forgot that a lost folder goes back to an earlier certificate |
| No faults are drawn that leave a closed epoch without an honest set (3db32e93) | Yes. A new member counts as a crash until it is `up` | Sound. In 12,000 seeds it excluded nothing that is within the model. It excluded 42 draws that `keys` would allow but the manual does not. Allowing those caused no failure |
| A correct origin's highest branch is no flood, and a new check of order (d807ee7c) | It was too lenient | Both only tighten |
| A reopened FIFO begins a new line | It pinned a known issue | Sound. The new test checks both cases. With 48 stops and kills of a real node, no piece was broadcast and no first line was lost |
| Two expected failures now pass | | Sound. The test of the fork passes because nobody delivers it, and another test demands the delivery where a quorum can count it |
| A change may rewrite `status.key`; a stub takes more arguments | Yes | Sound. The tests of the command show that the key still works after a change |

The two narrowed checks each have a story in `test_judge.py` that the looser judge passed.

Two of 6,000 sparse seeds failed, 70002332 and 70005414. In each, two of a site's three members were dead under `outage:1@site`, rounds were off, and the third's broadcast was demanded.
That model counts the third as crashed. Both seeds pass with rounds on. Runs without rounds now take the rest of the site down, and runs with rounds still demand everything of it.

## The uncounted fork

It takes only one liar among four. Two members skip 8 of its 12 lines. A third, which was away, then gets a fork of the first line and all 12. The two lack 9 lines, and are told of 8.
We let the judge demand true counts in forked lanes for 28,000 seeds. Apart from 36 in lanes that may count as flooded, it failed one, 82006249, where a correct origin had lost its folder and three of four members were new.

| Option | Why it lost |
|---|---|
| Believe one member | A liar could cause a `missed` in any lane |
| Believe one member that shows two headers for one place | A holder that has pruned has no second header. After one lost folder, a liar could also invent counts for a correct origin |
| Believe a signed header whose total exceeds the count | It misses every short fork, such as this one |
| Keep every header | It takes about 25 times the room of the short hashes, without end |

It stays, as a strict expected failure. Seeded runs now end by demanding true counts where the model has no liars. Demanding them at every rest would have added the second `missed`, which waits ten seconds, to the times that scripts measure.

Seed 80098408, of 100,000 fresh ones, shows the opposite fault, under the old judge too. In an epoch that was outside its model, a member believed a false count of 63. In the next epoch it passed that to a new member that lacked 12 lines.
Passing on only what a member has counted itself would cure that, but counts would then die with the folders that made them, and be too low within the model. We did not try it. This is a strict expected failure too, and the judge does not excuse it.

## Faults found

| Fault | Evidence | Cure |
|---|---|---|
| A broadcast that `--resend` sent again had the time of the upgrade, so a stale command looked fresh | All 31,788 such events, from folders that 0.5.0 had just written under load | It keeps the time in its old id |
| Such broadcasts got their versions lane by lane | Read from the code | They are queued in the order of their old ids |
| A thief of the status key could make a controller look dead, even after the key was replaced | 1 of 8 and then 3 of 8 queries failed on real processes | Each known host has its own allowance, and a new key forgets the hosts |
| A liar could raise the margin by claiming an epoch that allows more faults | In 26 cases among seven models for seven members, the lie raised it to 0 or more | Of the epochs that the answers leave open, the worst counts. No case is left |

Our first rule for the margin ruled out an epoch that fewer members claimed than another. Two liars then outvoted the one correct member that was left.
The price of the present rule is a false alarm: a liar can claim an early epoch if nearly all its other members have since left.

Handshakes in a member's name still have no allowance. Refusing them early would save about half of the delay, since accepting the connection is the rest, and pacing that would let a flood keep real peers out.
Every promise held on real processes beside such floods.

## The limits

The bound on catching up is arithmetic, and holds for any runtime. The repeat after `--resend` is not unavoidable, but it now needs a member that has pruned or lost its copy, and an operator who chose that option over letting the old release confirm.
The limit on clocks had no argument that no runtime could avoid it, so it moved to what the design leaves out.
