# The atlas hid networks, and listed one twice

Status: fixed

Rank 3. Found by the testing of the console in a browser.

**How it showed.** A page had three fault models, networks came on the last, and each request renamed its network or added a copy.

**Cause.** The console showed one page of the ledger's. A network was filed under the origins that were asked for.

**Fix.** The console fills its page, and starts both lists on the first. A network is filed under all its origins, and keeps its first label.

**Cost.** A request stores its other origins too. Copies that earlier releases filed stay.

**Tests.** `test_the_atlas_fills_its_first_page_with_fault_models_and_networks` and `test_the_atlas_lists_a_network_once_under_its_first_label` in `tests/web/test_console_answers.py`.
