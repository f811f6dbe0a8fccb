# A machine that is put back to before a change is never heard again

Status: fixed

Rank 2: confirmed lines reach nobody, after a rare trigger. Found by the testing of the fixes to controllers, on real processes.

**Promise.** A member with an old disk is one fault until it is level again. Confirmed broadcasts reach every correct member.

**How it shows.** `journal/bugs/scripts/epochs/restored_member_is_mute.py` at b61f0fd7. A member's folder and files are put back to a copy from an epoch in which one member is a
quorum. It confirms one line there, and then gets the newest files. Its later lines are `confirmed`, and no peer delivers them. The peers show all as
`up`, with no warning. It shows them as `behind`. Without that one line, all arrive.

| Group | Lasts |
|---|---|
| A pair under `crash:1`, upgraded from release 0.4.0 | For good: another epoch does not help |
| `--liars`: four that moved from `crash:3` to `byzantine:1` | Until another epoch |

**Cause.** `Origin._after` in `machine/origin.py` named the old epoch's stream, which is stable by that epoch's quorum of one. The peers can never take
its slot, so `Order._awaited` holds the whole lane. In the pair, `Epochs.may_exist` refuses it, since `level_before` has closed the unsigned epoch. That
needs no race, so a fix for [closed-unsigned-epoch](closed-unsigned-epoch.md) may not cover it. With liars, the member has handed over with the lost
disk, so `Handover._keep_its_word` keeps it from carrying.

**Fix.** `machine/stranded.py`. Where a change may have left an origin's confirmed lines with too few witnesses, its lane waits until more peers report them
than can lie. If that makes no progress, the origin sends them again as ordinary repeats, a window at a time and before its later lines. Its values name only
the slots that those peers have, and health counts nobody as `behind` for the rest. It needs no old key, so a liar gains nothing. No value waits for slots of a
closed unsigned epoch.

**Cost.** After a removal or more liars, an origin's next line waits until its last old one has spread. A member that was put back is silent for three seconds, or
ten if too few peers say that it has handed over. Its lines are `confirmed` twice. What it has pruned alone is [`missed`](sleeper-prunes-its-lines.md) if its epoch had no signers, and else lost, as a faulty member's may be.

**Tried.** Naming only what some peer reports left the confirmed line lost, raced with the news that the member had handed over, and [let a liar
choose](liar-mutes-restored-member.md). Letting a member always carry its own lines was rejected: each parcel that lands lets every member carry again, so a later
liar could open the way for a stolen key.

**Test.** `tests/controller/test_stranded.py` at b61f0fd, and `test_what_it_has_confirmed_alone_meanwhile_arrives_too` in
`tests/controller/test_handover.py` at b61f0fd.
