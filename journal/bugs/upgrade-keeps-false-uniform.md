# After an upgrade, `byzantine:1,uniform` on a network is still `found` with plans that are not uniform

Status: fixed

Rank 1. Found by the testing of the fixes for requests.

**How it showed.** 0.6.0 takes the request, and the cluster is upgraded while it is queued. The new release answers `found` with no warning, and 7 of 7 plans fail under `crash:1,uniform`.

**Cause.** Only `submission` tests for an idle `uniform`, and a request's warnings are stored then. Nothing tests a stored request, open or ended.

**Fix.** The refusal is worked out from the models' spelling, so the catalog can apply it to saved requests. The first command of format 7 ends the open ones as `none-found`, with the refusal as the reason. Ended ones read the same.

**Tests.** `test_a_request_for_uniform_against_liars_alone_gets_the_refusal_and_no_plans` in `tests/upgrade/test_scenes.py`.

Answers without a network, from the releases that still took such a model, go through the same rule: `test_an_early_answer_for_uniform_against_liars_alone_is_marked` in [test_true_answers.py](../../tests/coordinator/faults/test_true_answers.py).
