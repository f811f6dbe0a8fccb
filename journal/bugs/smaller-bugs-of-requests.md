# Smaller bugs of requests and audits

Status: fixed

Found by the testing of requests, and by a review of their code. The tests are in [test_true_answers.py](../../tests/coordinator/faults/test_true_answers.py).

| How it showed | Cause | Fix and cost |
|---|---|---|
| `audit` exited with 0 on a ledger with disputed keys | Workers skip their verdicts | An audit ends by naming them, so it exits with 10 for as long as the ledger has one |
| `status` counted what a withdrawn re-checker had audited | Its findings were dropped, but their range counted | They count as undecided, and a withdrawal begins the idle audit again |
| An ended request's `history` kept a disputed cost | It is stored when the request closes | A reading keeps only the gains that the entries which stand still give |
| `show` gave a plan's prices under its first tariff | The key's home was written once | Each answer that holds the key moves it |
| Unknown fields in `installed` were ignored, and a byte order mark was refused | Three types each declared a text of their own | They share one base, which refuses the fields and drops the mark |
| An installed plan was marked `offered` | That was inferred from its not being the search's | The job says whether it was offered |
| A plan made from an offered protocol reached the learner | Pricing gave every start the search's note | The ledger says of each start whether it teaches |
| An offered file was `failed` if its build was withdrawn during its proof | The receipt did not say why there was no proof | It does, and the job is handed back |
| Another engineer's request with an audit's id took the audit's cancel | The first kind that was open was meant | The caller's own work is meant. Another engineer's audit of that id gets a 409 |
| A page of changes, or of the review of answers, could hold hundreds of MB | Both were bounded by count | Both are bounded in bytes. A plan of over 32,768 characters is no start for a search |
| A request that could not be encoded would leave its batch waiting | The sender encoded outside its `try` | Every error goes to the callers |
| `login` refused a token with a byte order mark | Only white space was stripped | The mark is dropped |
