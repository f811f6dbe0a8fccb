# Starts that settle

Release 0.6.0 asked its peers for its own past, waited a few seconds, and then guessed. That lost confirmed broadcasts and let older settings win.
Rules 1, 4 and 13 of [the controller's rules](../../docs/internals/controller.md) replace the guess.

## What was rejected

| Idea | Why |
|---|---|
| The time in the signed header | A peer that is out of reach shows no header. |
| A run's number agreed with a plain quorum | Two quorums may meet only in members that have forgotten. |
| Holding ordinary broadcasts at every start | With three of seven dead, a survivor that restarted could send nothing. |
| Holding them when the clock has gone back | The same, for devices whose clocks reset at a power cut. |
| Signing early alarms again once settled | A program would act twice. |
| Marks on vouches for what was skipped | A vouch covers ancestors and travels in three kinds of message. One receipt to the origin is simpler. |
| Giving up every batch of a closed epoch | It failed lines that everyone had delivered, when two closings came within a second. |
| A lasting set of each earlier group after a change | After `crash:3` of four, one dead member stopped `confirmed` under any later model. A quorum of it, of which one must survive now, is enough. |

Unstable batches may still fill a whole share. A lost tail of exactly one share, in a round that no answering peer has entered, could make a new run's first places old. No seed has shown it.

## Costs

- The wire changes, so a group upgrades together. Batches of 0.6.0 keep their hashes, ids and versions.
- A header grows by 10 bytes, and a status to the origin by about 50. Each start and each change costs a write at every peer. The speed was not measured with this change.
- [The manual](../../docs/controller-starts.md) lists the new waits.
