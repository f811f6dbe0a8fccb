# One liar's report keeps a member that was put back from being heard

Status: fixed

Rank 2: later lines reach nobody, after a rare trigger. Found by reading the fix of [restored-member-is-mute](restored-member-is-mute.md).
Shown in simulated time only.

**Promise.** A member with an old disk is one fault until it is level again. Its broadcasts reach every correct member.

**How it shows.** Seven members move from `crash:6` to `byzantine:2`. One is put back to before the change, broadcasts a line there, and gets the newest
files. A liar that kept its old keys has heard its report of that stream, and repeats it as its own. The member's next line reaches nobody else
in 400 seconds. Without the liar's report it arrives.

**Cause.** The origin took the most that any one peer reported. Its next value then named a slot that no correct peer could get, and `Order._awaited` held
the lane.

**Fix.** It names only what more peers report than can lie, and sends the rest again: see [restored-member-is-mute](restored-member-is-mute.md).

**Test.** `tests/controller/test_put_back_beside_a_liar.py` at b61f0fd.
