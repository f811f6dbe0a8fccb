# With `node --expire`, a command that has waited in front of `send` looks fresh

Status: fixed

Rank 1. Found by the testing of the controllers' programs, on real processes (script (`journal/bugs/scripts/programs/nodes_expiry_makes_stale_fresh.py` at 3b2959cd)).

**How it showed.** The nodes run with `--expire PULSE=2`. A `PULSE` line waits 5 s, and a peer then gets it as a `delivery`, dated 5 s after it was written. There are three ways:

- It waits in a named pipe until `rbfoundry send a.socket` starts.
- It waits in the pipe of `program | while :; do rbfoundry send a.socket; done`, after a restart of the node has ended the first `send`.
- It waits in an iterator that is given to `NodeClient.send_all`.

If the sender is given the same expiry, it refuses all three.

**Promise.** "Waiting in the pipe never makes a command look fresh." "A line with an expiry is refused if its age is unknown", and "`rbfoundry send` dates its input and refuses pieces in the same way".

**Cause.** Only the client refuses an unknown age, and only for its own expiry. `_Exchange._encode` otherwise sends the line with no `time`, and `send_all` gives an iterator's payload the time at which it took it.
`Feed.add` then applies the node's prefix, and counts from that moment. A request cannot say that its age is unknown.

**Fix.** A request can say `undated`, and the client says so whenever it does not know a payload's age. `Feed.add` refuses an unknown age, for every expiry and for the node's own input too. The cost is that an iterator cannot send what the node's `--expire` covers.

**Tests.** `test_nor_is_it_fresh_if_the_node_gives_it_its_expiry` and the next in `tests/controller/node/test_inherited_input.py`.
