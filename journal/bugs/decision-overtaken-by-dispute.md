# A request ended as none-found without a search

`chaos` broke promise 8 on an overloaded machine. The scheduler saw an optimal protocol and decided to close a request. A dispute of that
protocol reached the ledger first. The ledger then closed the request with what was left, which was nothing.

Requests on networks already had a test for this, through their searches' records. The rule now covers every request: a report names the
generation in which it decided, and the ledger closes nothing on the word of an earlier one. Testing only whether the search was spent would
have missed requests with `--time`, which would have lost the rest of their time.
