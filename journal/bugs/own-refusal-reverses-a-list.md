# If `send_all` refuses its first payload itself, the list outranks the caller's next call

Status: fixed

Rank 1. Found by the testing of the controllers, on real processes at cc80bdd0.

**How it showed.** A list began with a payload that was too long. The program took that answer and sent a newer setting, which lost in a third of 100 turns.

**Cause.** The client yielded its own refusal before it had written a byte, so the next call raced the list's thread.

**Fix.** A list yields nothing before the node's first answer, or the end of the call.

**Test.** `test_a_list_yields_no_answer_before_the_node_has_read_its_beginning` in tests/controller/node/test_order_of_calls.py.
