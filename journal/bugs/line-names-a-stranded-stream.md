# A line overtakes a stranded one, and a later new member gets nothing more of that origin

Status: fixed, but the order can still break if the origin sends on before it has heard from a peer that has closed the epoch without the line

Rank 1, after a rare sequence. Found by the testing of controllers on real processes.

**How it showed.** A member is put back to an epoch without signers, confirms a line alone, and gets the newest files. Its links are reset just after its seal, while it sends on. The others get
the [stranded line](stranded-line-at-a-joiner.md) after the later ones. A member that joins afterwards can wait for ever for all of that lane.
Links that keep dropping do the same (`--flap`), and so does a lone restart in a pair (`journal/bugs/scripts/core6/lone_restart_names_stranded_line.py` at b61f0fd).

**Cause.** The origin learned that a line is stranded from the list of a peer that has closed the epoch, and forgot it with the connection. Without such a list its next value
named the stranded stream. A new member fetches that stream, but too few hold it for it to become stable.

**Fix.**

- Without liars, a lane that would name an unsigned stream waits while a connected peer has not listed, unless one that has closed the epoch has.
- A peer says that it has closed the epoch before it lists. The origin saves that, and what any peer is known to have. It names nothing else of that epoch, and sends the rest again after three seconds.
- A member that is a quorum alone waits for its connected peers to speak before it seals, as long as it does for one that is absent.
- No value waits for slots that are not stable, and that a correct peer has closed the epoch without. So a new member gets the lane, whatever the origin named.

A [pause](unsigned-epoch-stays-open.md) counts as closing here once the peer has heard of every arrival that this member knows of. Until then it is about to end, and the slots will spread.

**What it broke.** At first only a peer that had closed the epoch counted as a holder. An origin that refilled a lost disk while an arrival ended a pause then found none, and sent its whole unsigned history again.
The testing of the fix found that on real processes (script (`journal/bugs/scripts/core8/refilled_origin_repeats_its_history.py` at b61f0fd)). Any peer now counts, and an origin saves what they have while it is still refilling.

**Cost.** The folder has one more note, which reads as zero when it is absent. An origin that is a quorum alone, hears of the closing, and then gets no list for three seconds, also repeats lines that the peers have. They drop those, but the copies take room in the history.

**What stays.** An origin that is a quorum without the members that have closed the epoch, and has heard from none of them, must go on. Those members get the stranded line after the later ones, marked `late`. Nothing is lost.
They cannot hold the later lines back, since the origin may be dead. The origin cannot tell its disk from one of a plain upgrade with the peers down.
The same happens if a new member has fetched the line, and is the only peer that has listed when the origin sends on.

**What was tried.** Sending every unsigned line again whenever no peer is there keeps the order. But it does so in that plain upgrade too, where the copies push the first lines out of the history.
A pair whose history held 30 lines lost 14 of them that way, and reported 29 as missed. Without the repeat it lost none.

**Tests.** Those after `strand_at_the_seal` in `tests/controller/test_stranded.py` at b61f0fd, where `test_no_line_overtakes_a_stranded_one_if_its_origin_seals_alone` is expected to fail, and
`journal/bugs/scripts/core6/joiner_waits_for_stranded_line.py` at b61f0fd.
