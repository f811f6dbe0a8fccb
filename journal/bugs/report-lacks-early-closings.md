# A report no longer proves the closing

Status: fixed

Rank 3. Found by a reading of the status query.

**How it showed.** After a removal and several `--offline` changes of a large group, the rollout took old epochs for open, and blocked every new key.

**Cause.** A report has 64 signatures, and a closing rests on the earlier ones that let members go.

**Fix.** A caller that names an early epoch gets the signatures from there on, and the survey asks again until it has them all. The report's format is the same.

**Test.** `test_a_survey_proves_the_last_closing_long_after_a_removal` in tests/fleet/status/test_survey.py.
