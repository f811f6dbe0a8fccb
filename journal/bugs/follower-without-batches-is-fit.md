# A follower whose connection for batches failed still counted as fit

**Found by** reading the code.

**How it showed.** Its clients' batches failed there, and they could draw it again at once.

**Cause.** It tested its fitness with a query, which takes the other connection to the leader.

**Fix.** After a failure on the connection for batches it says that it is out, until the leader has answered on that connection.

**Test.** `test_a_follower_is_not_fit_while_its_connection_for_batches_fails`.
