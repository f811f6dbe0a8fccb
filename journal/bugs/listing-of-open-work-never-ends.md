# A coordinator could list the open work for ever, and heard of single requests last

Status: fixed

Rank 3. Found by reading the code during the testing of release 0.8.0 at full size. Lags of 76 s were measured there, but not the endless listing.

**How it showed.** While a coordinator listed the open work, it read no changes. If 4,096 versions passed meanwhile, it forgot everything and began again. Apart from that, it heard of a single request only after all the changes that batches had made before it.

**Cause.** One cursor served the listing, the batches and everything else, one after the other.

**Fix.** Each page has room for three things: the changes that no batch made, those of batches, and the listing. So a listing never falls behind, and a single request is on the next page. The log keeps 65,536 versions, and saving plans no longer makes one.

**Cost.** The log of changes takes about 10 MB in place of 0.6. A single request whose live run a batch's request had ordered first hears of that run's end in the batches' lane.

**Tests.** `test_a_listing_ends_however_much_changes_meanwhile` and `test_a_single_request_passes_the_changes_of_a_batch` in `tests/catalog/test_limits.py`.
