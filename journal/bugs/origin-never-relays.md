# An origin in a small site gets a dearer plan than in 0.7.0, with every seed

Status: fixed

Found by [the comparison of prices with 0.7.0](../search/dearer-than-0.7.md).

**How it showed.** Under `outage:1@site,uniform`, an origin in a site of two got 166 from every seed, against 149. Under `byzantine:1,crash:1` on a ring, another got 531 at best, against 461.

**Cause.** In 0.7.0's plans the origin hears from other sites, and passes that on to its site's other node, which saves a message between sites. A wiring's origin could send a second signal only if no node lies and delivery is not uniform.
Once the walk over nets had left the search on networks, nothing could express those plans.

**Fix.** It may now also do so under uniform crashes, and wherever it can crash while another node lies. Under one liar alone the signal would say no more than the broadcast. The two origins now get 149 and about 440.

**Test.** `test_an_origin_in_a_site_of_two_passes_on_what_it_hears_as_in_release_0_7_0` in tests/search/networks/test_small_groups.py.
