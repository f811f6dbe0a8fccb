# A request with `--time` ended `none-found` if rivals had cut its search into pieces and it had a plan over its budget

Status: fixed

Rank 1. Found by a reading of the code after 0.10.0, and reproduced by its test.

**How it showed.** Six requests with `--time 10` and six budgets shared one worker. A dear plan came at once, and one within the budgets after 7 s of one searcher. Alone, each found that plan. Together, or with a worker that restarted every 2 s, they ended `none-found`.

**Cause.** A timed search got its one unbroken turn only if it had no plan at all. The default search already asked whether the plan fits.

**Fix.** Both ask whether the plan fits. A request whose budget nothing meets can thus take one more turn, of at most 20 CPU-seconds.

**Test.** `test_a_timed_search_that_was_cut_into_pieces_finds_what_it_finds_alone` in [test_rivals.py](../../tests/coordinator/networks/test_rivals.py). The property test beside it now also draws such budgets.
