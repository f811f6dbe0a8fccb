# A second reading of the pair's rules, the judges and the limits

## The problem

The rules for a pair beside a liar, several excuses in the judges and the list of limits had been read only by their author. The pair had never run on real processes.

## What real processes showed

All three are in a pair under `byzantine:1`.

| Find | Why no seed showed it | Outcome |
|---|---|---|
| With no fault, 60 MB over a link of 4 MB/s gave 23 `unconfirmed`, and 21 missed at the least history. Under `crash:1` all 60 were confirmed. | The judge excused a slow link under any model with liars | Mended |
| After `--new-key b --listener b` and the closing, `b` still got a forbidden payload to `a`, as `replayed`, by signing with its old key | Seeds narrow no rights. The judge's excuse says that the new key could sign the same words, which is false then. | [Mended](streams-retiring.md) |
| A folder from before counts had proofs never served an emptied partner | Seeds run one version | A start takes the proof from the last batch on disk. A stream that was deleted whole has none. |

### How long an origin waits for a partner that may lie

| Option | A correct partner on a slow link | A lying partner |
|---|---|---|
| As under `crash:1` | Misses nothing | Holds an alarm up for ten seconds |
| 0.2 seconds for an eighth of a share | Is left behind below about 20 MB/s | Holds nothing up |
| **The first for ordinary broadcasts, the second for urgent ones** | Misses nothing, short of a share of alarms | Slows ordinary broadcasts, which only their origin would deliver anyway |

The third was chosen, since a fault may cost time, and a run without faults must lose nothing.

## The judges

| Change | Verdict |
|---|---|
| A `missed` of the liar's name in a pair | Right, but it also excused a key that was stolen after it had been retired, or after the group had left that model. Narrowed. |
| A retired key's batch of the liar's name | Right only while rights stay the same. Narrowed likewise. |
| Ranking is asked of one stream, and a folder's own `unconfirmed` counts | Both follow the manual |
| 170 more bytes for each count of such a pair | It is the size of the header, and no other group gets it |
| Seeds keep such a pair's names | They draw every change that `keys` allows |
| The recorder's forced closing | It also excused broadcasts of the new epoch, and any `missed` of a liar excused all that was lacking of it. Both now ask for the version. |
| The recorder's `refused` behind the other lane | It did not ask whether the stream had ended. It does now. |
| The recorder's share before `missed` or `unconfirmed`, and a liar's repeated delivery | They follow the promises |

Most cases in `cases/reviewed.py` end without a rest. With one added, all pass but four: two end beyond their model, one leaves a connection half made by hand, and in one two liars keep a new key `recovering`, as it asserts.
The recorder's liar begins only once it knows a stream of every member, so it does not attack while a member has yet to be installed.

## The limits

| Item | Refutation | Outcome |
|---|---|---|
| An empty folder waits for all peers, and a liar keeps it `recovering` | Each named its own remedy, which is to save votes at peers | Choices |
| A liar keeps an epoch open | A member that stays could sign its broadcasts again in the new epoch | It holds only for a removed member |
| A pair's liar speaks with a retired key | The two could sign `drained` in a fixed order | A choice |
| A pair takes in no third name | If the second member is gone there is no third party | It holds only for a third member |

The other items stood. The choices now have a page of their own, and `tests/controller/streams/test_known_issues.py` shows six of them.

## The recorder

It passed for a pair under `crash:1`, a pair under `byzantine:1` with and without a liar, `crash:3`, `byzantine:2`, and `byzantine:1,crash:1`. One failure was its own: it demanded ordinary broadcasts of four
members of a new group of six under the last model, without `--first-start`. The manual asks for five there, and so does the recorder now.

## The model

It now has loose slots. Without the clause on debts a closing waits for ever, and without the one on receipts a confirmed broadcast is lost. Random walks did not find the second run, which was written by hand.
The pair's proofs and the held batches of an outranked stream are not in the model.
