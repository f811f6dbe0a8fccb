# `send_all` sends no further alarm while one waits to be confirmed

Status: fixed

**Found by** the testing of the controller's fixes, in the part on hand-overs, upgrades and clients.

**How it showed.** Three members run under `crash:1`. c is down, and a has restarted cleanly. A program streams five alarms from a queue through `send_all(..., urgent=True, confirm=True)`. The first is delivered. The other four are still in the queue after 40 s, with no error. Release 0.6.0 sends all five.

**Cause.** `NodeClient.send_all` takes an iterator's next payload only when the last has all its answers, and `confirmed` now waits for absent peers. Each rule is documented, but together they hold back delivery itself.

**Fix.** An iterator [takes no `confirm`](confirmation-is-withheld.md), which names the tests.
