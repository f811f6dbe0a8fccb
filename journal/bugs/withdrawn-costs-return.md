# A withdrawn build's costs came back with a new proof

Status: fixed

Rank 1. Found by the testing of disputes and learning, on release 0.6.0.

**How it showed.** A plan of 61 ms was served with 30 ms, within a limit of 51.

**Cause.** An entry of an index named no build, and stood again with any proof of its text.

**Fix.** A plan's entry names the builds and the era that priced it, and is overwritten once they fall. An answer's copy counts only while the entry
has the same charges. A protocol's entry counts only while its proof has the same costs. An offer's result falls with its verdict.

**Test.** `test_the_charges_of_a_withdrawn_build_are_not_served_on_anothers_proof` in `tests/coordinator/faults/test_what_falls.py`.

**Cost.** Format 7. After a restore or a withdrawal, each answered tariff has its plans priced again.
