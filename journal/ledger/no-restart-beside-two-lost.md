# No safe rule lets a third replica restart beside two lost machines

**The wish.** Replicas 1 and 2 are lost. The process of replica 3 ends and starts again on its own, current folder. Replicas 3, 4 and 5 should go on by themselves. [Two designs that did so](../bugs/two-lost-and-a-restart.md) lost records.

**The claim.** No protocol grants that wish and keeps all of these, which the ledger promises today.

| | Promise |
|---|---|
| P1 | An acknowledged record survives while at most two disks are lost, empty, damaged or old. An old disk includes the image of a whole machine, with its memory, if no process of the replica ran when it was taken |
| P2 | Three replicas that run and hear each other go on saving, whatever happens to the other two |
| P3 | If three sound disks and two empty replacements all run, the ledger starts with no operator |
| P4 | A replaced machine that wakes up never makes the ledger lose or rewrite a record |
| P5 | None of this depends on clocks, on delays, or on how long a machine is paused |

A protocol may use anything that a machine holds: its folder, other files, shared memory, its boot id and its clock. It may send any message, also while it stops. It has no sixth machine, and no hardware that an image leaves out.

**The method.** Each case has a run A, in which the wish must be granted, and a run B. From the moment at which replica 3 comes back, replicas 3, 4 and 5 have the same state and get the same messages in both. So they do the same in both. In B a record is then acknowledged that none of the three holds, so their next read or write breaks P1 or P4.

## Case 1: replica 3 loses power

- **A.** Replicas 1 and 2 are lost at time s. Replica 3 goes on with 4 and 5, loses power at time t, and restarts.
- **B.** Replicas 1 and 2 are only cut off at s. At t an image of 3's disk is taken, and 3 runs on. Now 4 and 5 are cut off, and 1 and 2 reach 3 again. By P2 those three save a record. Then 1 and 2 are cut off again, and 3 loses power and restarts on the image.

Replicas 4 and 5 hear nothing after t in either run, and by P5 the wait may be equally long. B has one bad disk. This case needs only P1, P2 and P5.

## Case 2: only its process ends, by a kill or on purpose

The process may now leave a last word, in its machine's memory or with 4 and 5. That word can bind its successor to 4 and 5, so the record in B must be saved without asking them.

- **A.** Replicas 1 and 2 are lost at s. The process of 3 ends at t, and a new one starts.
- **B.** Replicas 1 and 2 only stop at s. The process of 3 ends at t in the same way, and an image of its whole machine is taken. The machines of 4 and 5 are paused and taken for lost. Two empty replacements start, and so do 1, 2 and 3. By P3 the ledger starts, all five catch up, and a record is saved. Later machine 3 is put back to the image, and a new process starts there. The paused machines wake, and those three hear only each other.

The image holds whatever 3 left on its machine, and the paused 4 and 5 hold whatever it told them. Nothing that happened afterwards has reached any of the three. In B at most two disks are bad at any time: first the two empty ones, and once those have caught up, the image. No running replica's memory was rolled back.

The addresses do not help. If the replacements took new ones, the image still has the old. If they took the old names, a stale route or cache leads to the old machines, which P4 covers.

`test_going_on_after_such_a_stop_would_lose_records_even_if_the_other_two_vouched_for_it` in [test_open_limits.py](../../tests/ledger/replication/test_open_limits.py) runs B in the simulator, with and without such a rule. With it, saved entries are rewritten.

## What would have to be given up

| Give up | Then | Why not |
|---|---|---|
| P3 | Empty replacements need `attest` if the third disk's last word names the two that they replace | It moves the wait to another case, and makes the operator vouch for a disk there |
| P4 | Case 2 goes on, for stops on purpose | A woken machine and one image lose records in silence |
| P5 | A last word expires before any cold start can end | A paused machine's clock stands still, and an image brings its clock back |
| Images in P1 | A note in shared memory resumes the replica | That was built, and lost 100 of 100 writes |

A supervisor that keeps the replica's memory is no way out. It is then the running replica: an image beside it loses records that are safe today, and its own restart is case 2.

So the ledger waits, and `status` says for what. Two empty replacements end the wait with no risk, and `attest` ends it on the operator's word.

## Review

An independent review found that the argument holds. It tried a last word that is left with replicas 4 and 5, a note in shared memory, and a group that shrinks to the three that are left. Case 2 defeats the first two, and the third breaks P2. The verdict is as strong as the five promises. A power loss needs only P1, P2 and P5, but a stop on purpose could go on in a ledger that gave up P3 or P4.
