# The shell round the state machine

The machine does no I/O. This page records the choices in what does: links, the store, pipes and the Unix socket.
`journal/controller/shell-speed.md` at b61f0fd has the measurements.

## Who dials

**Problem.** Up to 0.5.0 the member listed first dialled. With certificates that travel between members, a member can be in a
certificate that its peer has never seen, so the peer would never dial it. A member that had restarted also waited up to a second for its peers' next try,
which now holds up its first `accepted`.

| Option | Why not, or why |
|---|---|
| Only the one listed first dials | A new member is listed last, and could not reach a group that lacks its certificate. |
| The later one "knocks": it shakes hands, hands over certificates, hangs up, and is dialled back | Exactly one connection a pair. But both must agree on who is first. If a certificate that changes the order is too large for a handshake, they never agree and never connect. We had started on this one. |
| **Both dial, the later one after 0.1 s. Of two connections, both keep the lower key's** | The tie-break needs no shared certificate. A pair also connects if only one of them can dial. A race costs one more handshake. |

## The handshake

TLS would have saved about 100 lines, but it verifies the peer before any data, and a sleeper must take certificates before it can know a new member's key. Its records also
cost 22 bytes beside our own length prefix, against 20 in all. Seven idle members send 14 frames a second, so the target of 500 bytes leaves 35 for each.

A third message says whether the other side was let in. Without it, a member with a wrong key verified its peer, saw the link open and then close, and showed the peer as `unreachable` with no reason.
Certificates go oldest first, because each is checked against the one before. Our first draft sent the newest eight.

## The store

The redo file stays, since [it was measured](controller-speed.md#the-redo-file-and-dropping-finished-instances) against a SQLite commit for each sync. Three things changed.

- **Records are numbered, and the database names the last that it has.** Before, it named a half of the file. SQLite silently drops the rest of its log at a damaged frame, and the
  database then named a half that had been overwritten. The next half was replayed on top, with a hole before it. A gap in the numbers now shows that as damage.
- **All I/O of a commit is in the sync thread.** The write to the redo file, and the wait for the database's last transaction, used to be in the event loop, where a hung disk stopped health too.
- **A statement has at most 768 variables.** SQLite before 3.32 allows 999, and 0.5.0 used 3,072.

A damaged folder used to need an operator, who could do only one thing. The next start now does it: it moves the files aside, deletes nothing, and raises an alarm.
Only SQLite's codes for corruption and our own checksums count as damage. A draft also counted its generic error, which would have set a sound folder aside for "too many SQL variables".

## Pipes

| Case | Can the node tell? | Now |
|---|---|---|
| A pipe ends inside a line | It can tell that the newline is missing | Refused. This breaks `printf hello \| rbfoundry node`, which reads the same as a writer that died. A file's last line is still sent. |
| A writer dies inside a line, and another goes on | No: a buffered writer that pauses gives the same bytes | A limit. Use the socket. |
| Two writers' long lines are mixed | No. Refusing lines over 4,096 bytes would break single writers, and Linux can merge a short first piece into the page before | A limit. Use the socket. |
| The output file is rotated | Yes, by its name in `/proc` | After a rename no event counts as handled, since the rotation may have read the file to its end. After a deletion the node exits. |

## The socket

Messages are JSON behind a length, so that any language can speak it and its events are those of the pipes. For "an urgent broadcast never waits" we weighed credits on one
connection against one connection for each call. Credits put a protocol into every client. A Unix connection costs less than a sync, and it also makes a client safe for threads and across a node's restart.

A follower without a position gets the whole history as `replayed`. Saved positions for named clients would have needed a way to expire them, and are weaker than a position that is saved with the program's own state.
