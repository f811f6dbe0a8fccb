# The atlas hides a network that was once studied

Status: fixed

Rank 3. Found by an independent test of saved studies, on a real cluster before their release.

**How it showed.** After a study, an engineer asked for the same network under a label. The atlas did not list it, and its filter did not find the label.

**Cause.** A network went by its first request with a label. A study labels all its requests, and the page leaves those out.

**Fix.** From format 9 on, a study's request names a network only until any other request does.

**Test.** `test_the_atlas_lists_a_studied_network_once_an_engineer_asks_for_it` in tests/web/test_console_studies.py.
