# The last member of a site is not heard

Status: open

Found by the review of the project's own records, where it was listed as a choice.

**How it showed.** On the mesh of four sites, two members of one site and one of another were dead. The site's last member accepted an alarm, and no peer delivered it. Only some choices of the third member have that effect.

**Cause.** The proof counts a site that may fail whole as wholly down, so no plan is proven for its last member as an origin beside one more fault.

**Fix left to try.** Prove plans for sites that are half down, which makes them dearer.

[Another entry](../controller/waits-that-stay.md) says what stands in the way.

**Test.** `test_the_last_member_of_a_site_is_heard_beside_one_more_fault` in `tests/controller/streams/test_open_bugs.py` is expected to fail.
