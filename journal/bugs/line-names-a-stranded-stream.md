# A line overtakes a stranded one, and a later new member gets nothing more of that origin

Status: fixed, unless the origin sends while no peer that has closed the epoch is connected

Rank 1, after a rare sequence. Found by the testing of controllers on real processes.

**How it showed.** A member is put back to an epoch without signers, confirms a line alone, and gets the newest files. Its links are reset just after its seal, while it sends on. The others get
the [stranded line](stranded-line-at-a-joiner.md) after the later ones. A member that joins afterwards can wait for ever for all of that lane.

**Cause.** The origin learns that a line is stranded from the list of a peer that has closed the epoch. While each connection was still listing, it saw no refusal, and its next value
named the stranded stream. A new member fetches that stream, but too few hold it for it to become stable.

**Fix.** Without liars, a lane that would name an unsigned stream waits while a connected peer has not listed, unless one that has closed the epoch has.

**What stays.** An origin that is cut off from all such peers cannot know, and under a model where it is a quorum it must go on alone. Making the new member ignore a count that
can never become stable would cure the wait, but not the order. That was not built or tried.

The testing of the fix showed this on real processes in two ways: with links that drop before the peer has listed (`joiner_waits_for_stranded_line.py --flap`), and after a
[lone restart in a pair](scripts/core6/lone_restart_names_stranded_line.py). That a peer has closed the epoch is known only from its present connection. Saving that is a fix left to try.

**Test.** The last in [test_stranded.py](../../tests/controller/test_stranded.py), of which one case is expected to fail, and
[joiner_waits_for_stranded_line.py](scripts/core6/joiner_waits_for_stranded_line.py).
