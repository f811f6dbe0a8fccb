# A member misses a closed batch that an honest set has delivered

Status: open

Rank 2. Found by the simulator, in outage seed 700065828.

**How it showed.** The operator signed a closing, and one member went down. Before the others were given it, two of them delivered a liar's fork. The third came back and reported `missed`. No confirmed broadcast was involved.

**Cause.** A handover names only heads. One of the two also held an undelivered child of the fork, so they named different batches. In a closed epoch a batch needs an honest set, and a vouch does not cover ancestors.

**Not tried.** A member could also name its last delivered batch at a closing. Peers that have dropped that batch's hash might then report a needless `missed`, so this needs a long run of seeds.

**Test.** The seed is expected to fail in `tests/controller/simulation/test_seeds.py`.
