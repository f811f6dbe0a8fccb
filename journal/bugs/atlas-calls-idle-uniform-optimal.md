# The atlas showed protocols for `byzantine:1,uniform`, and called them optimal

Status: fixed

Rank 1. Found by the testing of the fixes for requests, after an upgrade from 0.3.0.

**How it showed.** The request said that its answer is not proved to be uniform, while `atlas` listed the same protocol as optimal under that model.
It needs no upgrade: a text that is proven for `byzantine:1,uniform` together with `crash:1,uniform` is indexed under each model alone.

**Cause.** The refusal was applied to requests and networks, and not to the atlas's cells.

**Fix.** The atlas has no cell for models that no request may have. `show` still finds the keys.

**Test.** `test_the_atlas_has_no_cell_for_uniform_against_liars_alone` in tests/coordinator/faults/test_audits_and_cancels.py.

**Script.** `journal/bugs/scripts/answers/atlas_keeps_idle_uniform.py` at 3b2959cd.
