# A refusal under `cut:K` suggests a link that does not lift it

Status: fixed

Rank 3. Found by the testing of soundness in release 0.8.0.

**How it showed.** With the suggested link in the file, the request was `impossible` again.

**Cause.** "Safe from cuts" was added only if some present span could be cut.

**Fix.** Under any `cut` term, the suggestion says how many circuits the link needs.

**Tests.** `test_a_refusal_names_the_cut_links` in [test_cut_bounds.py](../../tests/language/test_cut_bounds.py).
