# A role that was paused in a handshake logged a programming error

Status: fixed

Rank 3, and it failed `chaos` now and then. Found by a run of `chaos` with every fault.

**How it showed.** A worker woke from a pause and logged `RuntimeError: unable to perform operation on <TCPTransport closed=True ...>`. It went on working, but `chaos` called
promise 12 broken. Four clients with connection timeouts of a few milliseconds logged it 18 times in 18 s.

**Cause.** The server's answer and the client's timeout came in one turn of the loop. uvloop closed the socket for the timeout, and then sent the handshake's last message on it.
The caller got `Unreachable`, as it should. No code of ours is in the trace.

**Fix.** The transport already dropped uvloop's report of a reset in a handshake that is being given up. It drops this one too, by its text and its first two frames.
A write of ours on a closed socket has other frames, and is still logged.

**Test.** `test_a_connection_given_up_as_its_handshake_ends_logs_nothing` in [test_transport.py](../../tests/net/test_transport.py).
