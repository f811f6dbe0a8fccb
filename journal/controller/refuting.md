# Refuting the last changes to the rules, and the limits

## The problem

Signed marks, confirmations after a change and three smaller rules had been read only by their author, and the list of limits had grown to eleven items. Each change was read for state that a restart loses, and for a condition that outlives its reason.
Each limit was asked one question: could any runtime keep the promises in both of its runs?

## Two bugs

Both were found by reading, and then shown on real processes. Both runs pass without their trigger.

### A pair's origin that never moved its mark

A member worked out a lane's mark after each eighth of a share, and counted that weight from zero at each start. So an origin whose runs were all shorter never had a mark. Its partner used to make one, but signed marks had ended that.
Neither could prune, and the partner then took the origin for a Byzantine one that signs no marks. With `--share 4 --history 1` and a restart before each broadcast of 520 kB, it delivered 21 and no more, and showed both members as `up`.
The defaults would need about 400 such runs, or a nearly full disk. Commit ad3b774f delivers all 26. No seed sends that much in so many runs.

| Option | Verdict |
|---|---|
| Save the count on disk | One more write for each batch |
| Work out the mark whenever a row records a step | It needs no count. But each stream's first batch is a step, so fetching n small streams would take n² steps. |
| **Count down, from zero at a start** | Chosen. The first batch of each run works out the mark. |

One written case had used the bug to keep a member without a mark. It now keeps that member's mark a step behind, and still catches its mutant.

### An `attest` that outlived its epoch

`attest` ended when a new epoch ended the member's stream. A removed member stays in its own last epoch, so its `attest` never ended, and it skipped the new wait for earlier epochs.
Under `crash:2`, a second copy of an attested member confirmed `set=1`. The first folder then sent `set=2` and was removed, and the new epoch confirmed that with a lower version. The copy was the only fault.
Comparing the stream with the entered epoch would have mended this run, but not one in which the stream is not yet listed. So a member now records the epoch in which it was attested, which is what the manual says.

## What held

| Change | What was tried, by reasoning unless it says otherwise |
|---|---|
| Signed marks | A mark that cannot be passed on to an emptied origin, through renewals, images and a Byzantine partner. The signed mark and the lane's mark stay equal. |
| No skip beside a claimant | A claim that is never served. A peer tells each deletion, and a folded status claims nothing. |
| Open slots under `uniform` | A slot that never ends while all are connected. A voter holds its batch, and vouches once the stream has ended. |
| No doubt while a member is absent | An image that shows all as `up`. A vacant seat shows as `unreachable`, and a new link as `recovering`. |
| Refused force | A closing that a new key cannot free. Only the first bug gave one. |
| Folders of ad3b774f | On real processes, a pair and a group of four under `byzantine:1` came `up`, confirmed, and served an emptied member. The pair's deliveries and positions were compared, and were the same. |

A copy that has ever sent does not wait anew when it is shown more of its past, since its old batches count as sent. That can make a broadcast `late`, as an image can, so only the manual changed.
By reading, a folder of ad3b774f is refused if its pair closed by force after a replaced key's epoch had closed. No release could write one.

## The limits

| Limit | Refutation | Outcome |
|---|---|---|
| A lost folder; an image looks like a restart | Only a counter in hardware tells an image from a restart | They stand, and the page now says so |
| `confirmed` needs more than a quorum | Holders could exclude the origin, but then every confirmation needs more than a quorum | It stands |
| A later broadcast arrives first; a slow member misses; a command is repeated | None | They stand |
| A removed key endangers a member whose files lack the closing | The member can ask its epoch's quorum, and it does | It stands only if those that know are dead, and now says so |
| A pair's Byzantine member has its own broadcasts reported as `missed` | A member could first fetch the share that follows. The Byzantine one would then send that share, and get the same report. | It stands. Signed marks keep it to the Byzantine member's own name. |
| A pair cannot take in a third | The argument assumes one batch for each slot, which no promise asks of a Byzantine origin. Members could deliver and pass on every batch that the origin has signed in the pair's epochs. Or the newcomers could wait for both members, until one is written off. | Refuted |
| A removed Byzantine member keeps its epoch open | The argument assumes that `accepted` means one disk. A runtime that accepts and delivers only what a quorum holds can close on a quorum's word, at the price of a round trip for each. | Refuted |
| A pair cannot take a replaced key's late batch | The two runs differ in what the present key signs. It runs on the returning folder and could vouch for that batch, within its own rights. A Byzantine member gains nothing, since it could send the same words anew. | Refuted. On real processes only the old folder had the broadcast, while both showed `up`. |

The three that fell are known issues, with tests in `tests/controller/streams/test_refuted.py`.

## The choices

One row hid a broken promise: an image may vote twice even in a large group. The page of promises counted an image as a fault, and the judge excuses the run by counting it as Byzantine.
In the simulator, eight members under `byzantine:1,crash:1` deliver two payloads in one slot, beside one Byzantine origin and one image. Two quorums of eight share four members, so saving each vote at a quorum would prevent it. With six members nothing could.
It is now a known issue, and the promise says how an image counts. It was not run on real processes, since that needs an origin that signs to a script.

## The price of the two older known issues

Each fix was patched in memory, and run against the 280 written cases and behaviours. Neither is in the rules.

| Issue | Fix | What fails | Price |
|---|---|---|---|
| A key on two devices | A strong set has at least 2f + 1 members, so that it shares f + 1 with a lasting set. It mends the tests of both issues. | 8 | A group of five or seven with the most crashes confirms after a start only with all its members, or `attest` |
| `up` too early | Only under Byzantine faults does a strong set end a folder's being blank | The one test of that shortcut | A new group under crash faults, without `--first-start`, works but shows `recovering` until all have been heard. The issue would stay under Byzantine faults. |

The first need not wait for all members, as [the choices](streams-choices.md) had it. A group of exactly 3f has such a strong set already, so the issue needs more than a third to fail.
