# A liar that has not handed over can use a stolen old key

Status: open

Rank 2. Found by a reading of the new design.

**How it showed.** After a change, a liar that also holds another member's old key file carries a value in that name, and all deliver it. It works
only while the liar has never said that it has nothing to carry, so health shows it as `behind` or `unreachable`. In a group without liars, that file
alone can do the same through a member that runs on, cut off and unaware of the seal.
A parcel that lands lets every member carry until it has said so again, since it may have to answer. A liar with such a key can use that moment too.

**Why there is no fix.** Four members move from `crash:1` to `byzantine:1` while d is away. d returns with a value that a's old key has signed, and a denies it.

- In one run d is correct. a sent the value to d alone, d delivered it, and a has turned liar since. b and c must deliver it.
- In the other a is correct. d lies, and has signed with a's stolen file. b and c must not deliver it.

b and c hear the same in both. The first run is inside the model, with one liar and no key astray. The second needs a liar and a second member's secret. So the
value is delivered. The same two runs exist after any removal, since removed members can give a sleeper all the votes that it needs.

**What was tried.** A member that has handed over is ignored as a carrier, so one that turns liar later can do nothing by itself. It
[cannot keep a parcel in reserve](parcel-in-reserve.md) unseen. A removed member's values are `replayed` after a minute.

Where the old epoch had liars too and nobody has been removed, more correct members have voted for a true value than can lie. Two ways to use that were
worked out, and neither was built:

| Idea | Why not |
|---|---|
| Voters carry what they voted for, and all parcels are ignored once n - f members have handed over | A liar keeps that from happening with a trickle of its own parcels. |
| The same for each origin by itself, whatever lands | A slow correct member's parcel may be on its way at that moment. Its lane would then wait for ever, in a plain change with no key stolen. |

**Tests.** In [test_handover.py](../../tests/controller/test_handover.py), `test_a_liar_that_never_hands_over_cannot_use_a_stolen_old_key` is the second run and is
expected to fail. The test after it is the first.
