# A stranded line that a new member fetches is lost to the rest, and keeps its epoch open to forgery

Status: fixed, unless the origin is gone before it has sent the line again

Rank 1, after a rare sequence. Found by trying the neighbours of [stranded-lines-blame-a-member](stranded-lines-blame-a-member.md). Shown in simulated time only.

**How it showed.** A member is put back to an epoch without signers, which the others have closed, and confirms a line there.

- A new member fetches the line before the origin has sent it again. Those that have closed the epoch never get it.
- The origin, and each member that has fetched the line, never closes that epoch. If it sleeps through a removal, the removed member can forge there.

**Cause.** Both rules took it that all members have the same of a closed epoch. The origin sent nothing again that some correct peer had.
A member closed the epoch only when it had exactly what a correct one had closed.

**Fix.** The origin also sends again what a correct peer lacks that has closed the epoch (`Epochs.refused`). A member closes the epoch once it has at least
what a correct one has closed.

The same held of a member that was down at the upgrade and returned, after a change to liars, with a line that only it had. The others could not fetch that, so they were never
level with it and never closed the epoch. Among liars, what an origin alone has of its own streams no longer counts in that comparison.

**What is left.** If that line is of another origin, which is gone, the epoch still stays open, and removed members can forge there to a sleeper. Closing it would lose the line for
good, which a later model without liars can still spread.

Pausing the epoch instead, while too few report the line for anyone to fetch it, was tried. It stops the forgery, but lets one liar split the set. The liar keeps one member from pausing, and then is its second
witness. That member delivers the line, and one that has paused never does. If two witnesses ended the pause, so could two removed members.
`test_a_line_with_one_holder_reaches_all_once_a_liar_has_been_its_second_witness_to_one_member` shows the split with that change.

If the origin dies for good between the fetch and the repeat, only the new member has the line, and it shows the others as `behind`. They cannot take
its word: it is what a removed member says to a sleeper in [unsigned-epoch-stays-open](unsigned-epoch-stays-open.md). Nor can the new member refuse the line, since the origin may be
correct and the others dead. The origin could sign it in time only by repeating every unsigned line unasked, which [loses lines in a plain upgrade](line-names-a-stranded-stream.md).

**Tests.** `test_its_lines_reach_a_member_that_has_closed_their_epoch_though_another_has_fetched_them` and the three after it, in `tests/controller/test_stranded.py` at b61f0fd.
The first of those is expected to fail. So is one case of `test_a_member_that_brings_a_line_to_a_group_with_liars_leaves_its_epoch_closed_to_forgeries`.
