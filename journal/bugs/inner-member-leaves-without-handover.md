# A removed member behind removed neighbours exits without handing over

Status: fixed

Rank 1. Found in the testing of removals on networks with relays, by reading the code, and shown on real processes.

**How it showed.** Site c is removed. Its member c2 has links only to c1 and c3. With no fault, 5 ms on each link and 200 broadcasts a second, c2 accepted and delivered 112 and exited with 3. Every member that stays lacks two of them, with no `missed` and no warning.
One alarm that c2 accepts during a cut of three seconds is lost likewise. If c2 also has a link to a member that stays, nothing is lost.

c2 also never counts as taken. With two sites under `outage:1@site`, a member that was down during the change confirms nothing until it is attested or the epoch is closed. It waits for c2, which has exited with 3.

**Promise.** docs/controller.md: "Every accepted broadcast of a correct member reaches every correct member", and "changes of the group do not count as faults". docs/controller-changes.md: a removed member "hands over what it holds, and then stops".

**Cause.** In `Leaving._awaited`, `near` is empty for such a member, so `not (stayed or near) & ~assurers` is true at once. It has no way to hand over either: nobody relays for a removed key, and a member that is leaving takes nothing.

**Fix.** A removed member relays for the others of its last group (`machine/exits.py`). An inner one dials the group through them, and stops on the same evidence as any other. Its neighbours stay until it says that it has been taken, or has been out of reach for two minutes. Having nobody in reach never counts as a handover.

**Cost.** A removed liar that stays connected keeps the removed neighbours before it running until the closing. Their alarm names it.

**Tests.** `test_a_removed_member_hands_over_through_its_removed_neighbours` in `tests/controller/runtime/test_leaving.py`, and `tests/controller/machine/test_exits.py`.

**Scripts.** `journal/bugs/scripts/groups/inner_member_leaves_without_handover.py` at 3b2959cd, also with `--calm`, and `journal/bugs/scripts/groups/inner_member_is_awaited.py` at 3b2959cd.
