# A hand-over in flight shuts out a removed member's last broadcasts

Status: open

**Found by** the testing of the controller's fixes, in the part on hand-overs, upgrades and clients.

**How it showed.** A group of three has changed its epoch once. c has an uplink with a delay of 1 s, broadcasts through a short cut, and reconnects up to 0.7 s before the operator replaces it. None of its 115 to 126 accepted broadcasts reaches a, b or d. They are all `up`, with no `missed`. c is still running 45 s later, with an alarm that it waits for all three. Release 0.6.0, which has no hand-over at a removal, lost 9 of 9 in a simpler form of the case, but its member exited.

**Cause.** The `Handover` that c sends on connecting names only heads of earlier epochs. It arrives after the change, so `Rules.dispatch` gives it to `Bequests.on_handover`, which saves it as the one list that a removed key may give. The true heads come next, and are ignored as not in `peer.bequest`.
