# An answer in a mapping file of 0.6.0 no longer settles its question

Status: fixed

Rank 3. Found by the testing of inventories.

**How it showed.** Release 0.6.0 asks whether Carlton is Charlton, and takes `name."Carlton" = "Carlton"` for no. With the same two files, both groups are now provisional, so no rollout is signed for them until the question is answered again.

**Cause.** The question's key is now `alike`, and `groups.check_groups` does not look for the old one.

**Fix.** Release 0.6.0 wrote each question, with both names, in a comment above its key. `load_answers` takes the pair from there, and the answer holds for that pair alone.

**Test.** `tests/fleet/inventory/test_mappings_of_0_6_0.py`.

**Cost.** An answer without that comment is asked for once more. To honour it for any similar name would let it settle a pair that it never showed, and so split a group.
