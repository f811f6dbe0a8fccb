# Which of the controller's choices can break a promise

## The problem

[The list of choices](../../docs/internals/controller-choices.md) had 24 rows, and did not say which of them were bugs. Each was asked one question: with faults inside the model, can it lose, repeat, misorder or misreport a broadcast against the promises?
The judge's excuses and the model's `LIMITS` were read beside it, since each of those is a run that somebody had once seen fail.

## The rows that could

| Choice | What breaks | The other choice, and its price | Outcome |
|---|---|---|---|
| A second copy of a key, beside another lost folder or a gone key, if a third or more may fail | Order of confirmed broadcasts | Rank a stream only when all members list it. Every start beside one dead member would need `attest`. | Open, with an expected failure |
| An empty folder takes itself for new if a strong set has never heard of its name | A confirmed broadcast has one holder too few | Wait for all peers. A new group would need all its members, or `--first-start`. | [Mended under crash faults](refuting.md), where only `up` need wait. Open otherwise, with an expected failure |
| The liar of a pair has a lost, unconfirmed broadcast reported as `missed` | A false report | | [Mended](streams-last-holes.md) |
| Under `uniform` crash faults, what an image had delivered in an open slot is lost with one more crash | Uniformity | | [Mended](streams-last-holes.md) |

For the first, not counting blank peers as holders would remove the empty folders from the run, but not the images. For the second, counting a holder only once a quorum lists its stream would still leave a run with two lost folders.
Both would add a clause and keep the bug, so neither was built. The second needs a member that hears a quorum while only the origin hears it, through its whole first life.

## The rows that cannot

| Choice | Why no promise breaks | The other choice, and its price |
|---|---|---|
| Among liars, an empty folder waits for all peers, and an image may vote twice | An image is a fault, and counts as a liar in that slot | Save each vote at a quorum first, and ask a quorum at each start. That needs two quorums to share a correct member beside the voter, and a round trip before every vote. |
| An alarm is slow at a member with a lower `inline_bytes` | Time only | Put that limit in the certificate |
| A liar that stays keeps an epoch open | Time only | Close on a quorum's word, and have a slow member sign its accepted broadcasts again. Every delivery would first have to be saved at a quorum. |
| A liar keeps an emptied member `recovering` | Time only | Save each instance at peers before each vote |
| In a pair with liars, an image does not wait for its earlier broadcasts | They are another folder's, and come as `late` | Wait. A liar with one header from a lost folder could stop that lane for good. |
| A pair's liar slows ordinary broadcasts | Time only | Leave a slow partner behind. A correct one would miss part of any burst. |
| Such a pair cannot change a name | A refusal | Rules for the history of a name that has no member |
| It tolerates a liar only from its first certificate on | A refusal | Have each closing sign a hash of the whole history. A member that had skipped part of it could not sign. |
| It cannot force a closing once a key has been replaced | A refusal, now by the members too | Report as `missed` whatever the partner shows of that key afterwards. A liar with the old key could feign a loss in the other name. |
| Its liar adds 4,096 streams before it is paced | Space and time | Pace from the 257th on. A member that had restarted that often while cut off could not get an alarm through for long. |
| Without liars too, an empty folder waits for all peers | Time only | Have every message name the latest start of each peer. Messages would grow with the group. |
| A removed member's delivery after its closing reaches nobody else | The first promise excludes it, and it is never confirmed | Let removed members deliver nothing more |
| A removed member's broadcast is `unconfirmed` | The report is true | Hold the closing open until enough members are in reach |
| An image's broadcast arrives before an earlier, confirmed one | Versions keep the order, and the earlier one is `late` | Have every start wait for all peers before it sends |
| Among liars, a new broadcast comes as `replayed` | That label says that it may be new | Take the origin's word alone. A stolen key could have its whole history delivered again. |
| So does one beside a second copy | Likewise | Remember every copy of each peer, with no bound |
| The last member of a site that may fail whole is stuck | The proof counts it as failed, and health says so | Prove plans for sites that are half down, which need more messages |
| A stream keeps a few rows for good | Space only | Delete whole streams. A member that was away could be told only that it may have missed something. |
| Two liars make an origin wait for `attest` | Time only | Open no stream for a blank folder. Its member could not vote until all peers had answered. |
| A silent source gets up to 192 seconds | Time only | Give up sooner. A member on a very slow link would never finish a file. |
