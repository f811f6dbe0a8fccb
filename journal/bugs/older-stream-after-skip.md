# After a skip, a new member can get an origin's older line after a newer one

Status: superseded. It was open in the controller that 0.6.0 [replaced](../controller/hash-chains.md)

Rank 3. Found by the [widened simulator](../testing/controller-simulator.md), in about one changing run in 1,500.

**How it showed.** A member joins a group whose short histories have turned over, across several epochs. It skips in an origin's newest stream, gets
the rest of that, and then gets a line from an earlier epoch. Both came as `replayed`, with the right versions. In three runs the older one
came as a `delivery` with `late`, twice at a member that had been paused.

On real processes with `--history 1`, members that had been there all along got hundreds of lines out of order.

**Cause.** A skip passes the value that names the streams before it. The member then waited for an earlier stream only as far as its peers had pruned it, and not
for the rest that they still held. A restart also made it forget the skip.

**Fix.** After a skip, or a start that may follow one, a lane is delivered by version until the member lags in only one of its streams
(`machine/by_time.py`), also where a value [comes in a parcel](second-copy-after-skip.md). It waits without end for what is stable, and for ten seconds without progress for what is only vouched for, since that may never come. Those begin anew when n - f members
have not answered for three, so the member's own pause does not use them up. With
liars it also waits that long for an earlier stream that any peer reports, unless f more peers than can lie deny it. A
line that was sent twice, and whose other slot was skipped, is `replayed` if it comes after a later one.

**What stays.** An older line can still follow a skip, as `replayed` or `late` and with its right version, if too few peers in reach have it for ten seconds.
Take a member that hears f peers report an earlier stream and f deny it, while f are silent.

- In one run the deniers lie, and the silent ones are slow. The origin is correct, and the stream's lines will come.
- In the other the silent ones are liars or dead. The origin lied, and left values with f correct members that nobody will ever deliver.

Reports are the same in both. Waiting for ever would keep from this member what the others deliver in the second run, and dropping the late lines would lose them in the first.

So can a skipped line that has a second slot, if that slot is only with a member that is away: an origin that sends the line again after a later seal, or a holder of its first copy.
Until that member returns, the run looks like one in which it is dead, and there the later lines must be delivered. When the copy comes, the member can deliver it late or withhold it.
Withholding is right only if the line was among the skipped ones, and a skip shows how many values it passed but not their ids. A line between two that one stream has delivered could be placed
by its tag, but each recorded skip began at a stream's first slot. So withholding could lose a line that no `missed` has counted, and the line is delivered.

Of 455 runs with random faults on real processes, five showed such a line. Three were [first copies that were being handed over](first-copy-after-skip.md), for which the member now waits.
In the other two it came from an origin that had been away at the skip, or that skipped its own lines and got them back after a later seal.

**Tried.** Comparing times alone left lines out of order that an origin with a slow clock had raised to one time at its start.
Waiting for any earlier stream that peers report more of, even one whose next value is known, let a liar's streams wait for each other (steady seed 700838).
Not waiting for streams of later epochs broke the order again: they repeat lines that a skip in the earlier one has passed.
Waiting for every known stream up to its stable slots was not enough: while a peer is away, a value seems stable only once it has been fetched.

**Test.** `test_after_a_skip_it_waits_for_what_no_peer_has_pruned_of_an_earlier_stream` and the two after it in
`tests/controller/test_catching_up.py` at b61f0fd. One case of the second is what stays, and is expected to fail. So is the last test in
`tests/controller/test_second_slots.py` at b61f0fd, for a line that is sent again.
