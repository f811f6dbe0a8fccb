# The live run disputes every plan where a site's neighbours are no quorum

Status: fixed

Rank 1. Found by the testing of the fixes for fleets.

**How it showed.** On a new cluster, `search --network examples/substations/spurs.toml --fault byzantine:1 --time 2` had disputed 43 keys after 45 s, and went on. Each live run is `violated: validity`, since the nodes at the spurs never propose. `fleet` on that group had disputed 229 keys when it was stopped after ten minutes. An upgrade from 0.6.0 disputes such plans that are in service. Release 0.6.0 disputes none, and real controllers deliver with them.

**Promise.** A live run reports a violation only if the protocol breaks a promise. A search ends soon after `--time`, and groups of 0.6.0 stay `unchanged`.

**Cause.** By reading: since 1643d8c3, `Starting.has_caught_up` waits until a quorum has spoken. A live node dials only its neighbours, and `DisturbedMachine.start_alone` waives only the older wait.

**Script.** `journal/bugs/scripts/fleet2/spurs_dispute_sound_plans.py` at 3b2959cd.

**Fix.** A sound start does not wait for its peers a second time. An alarm that never left its origin makes a run `unfinished`, and disputes nothing.

**Test.** The runs of plans in `tests/live`.
