# The last gaps in changes and upgrades

Each of these was a known issue of 0.10.0 with an expected failure. Unless an option says that it was built, it was compared by reasoning.

## A lane that every folder has pruned

| Option | Result |
|---|---|
| Each lane's last place in the archive | Exact, but the six formats count places by epoch, generation or round, and each needs a reader of its own |
| Every member reports `missed` if any folder had pruned | Sound, but every member of every old group would report a loss |
| Compare the folders' numbers of events (built) | Two of four level members in the recorded group reported a loss, since a `missed` of 24 broadcasts is one event |
| Compare their tallies, in which a `missed` counts for its broadcasts (built, and chosen) | All four have 57 |

The highest tally alone would not do, since the fullest folder may just be the oldest. So a member is level only if another folder has its tally and no pruned one has more, or if no other folder has pruned. Two folders that lack the same lane, have equal tallies, and are older than all that had it, still pass. A member whose tally is off for a harmless reason, such as a `missed` that it has pruned, reports a loss that it does not have.

The tallies are a further field of the archive's header, which is left out if there are none. Earlier archives keep their digests. Release 0.10.0 takes an archive with the field for damaged.

## A discarded certificate

`--discard` signs the next number, so that a member which was given the mistake after all can go on. But then every member gets the mistake too.

The first guess was a field that marks it as discarded. That cannot work: a Byzantine member can pass on the mistake without its successor, and a forced closing takes effect as soon as it is read. So such a certificate must stay on the operator's desk, and its number is signed again.

The first version did that for every change of faults, and told the operator to delete the mistake. An independent test as a new operator then gave a member the mistake first. The members refused the new files but showed the expected number, the only copy of their certificate was deleted, and none could start again. Three things changed:

- A forced closing is replaced, and so are other faults where the group has Byzantine ones or `uniform`. Among plain crashes they cost only waits, and are passed over. The same test later showed that [a key which the mistake took away](../bugs/discarded-typo-stops-the-group.md) must be a reason too.
- A copy of the good certificate takes the mistake's number, and the new one follows it. So members that have the mistake never show the expected epoch.
- The mistake is kept beside the new files, and the members' refusal names that file as the way on.

## The log's head

A new field in each certificate would be refused by all controllers that are not yet upgraded. `follows` is a list of names that every release since 0.6.0 accepts and signs, and reads only in a first certificate, where a further name matches no earlier key set. It now has `log:` and half a digest of the run. The upgrade of a group of 0.5.0 or earlier leaves it out, since its archive's seal covers that list. An apply signs each certificate twice, as the run is known only once every group is decided.

## A page of another release

The page's bytes were signed already. The gap was that its signer could show one thing and state another, and name any release to avoid the comparison. A template inside the dossier would be the signer's too. Keeping each release's templates would also mean keeping the code that they call. So the page is always compared, and one that differs is never `complete`. The cost is that a genuine dossier of a release with other templates is `incomplete` too, though its facts are checked.

## A position that is restored with an image

This one stays. The image has a command that its program has not read. Whether the program read it before the restore is known to nobody who is left: the folder and the position are as a crash at that moment would leave them, and the peers have the same receipt either way.

| Option | Why not |
|---|---|
| Unread commands are `replayed` after every start | A command that waits over a plain restart would be lost to its program |
| A second receipt when a command is read, with a wait for a quorum | It narrows the window to commands that lie in the socket, but a logged command could not be read without a quorum, and each reader would add a round trip and two syncs |

No rule closes that window. Take the moment after a command has entered the socket. In one run the power fails then, and the program must get the command as a `delivery`. In another an image is taken then, the program acts and saves its position, and the image is restored before the member has sent another message. Every disk and every peer is the same in both. Only a program that waits for a quorum's word before it acts could tell them apart, and today's programs ask for none.

An independent review found that this argument rules out only a `delivery` exactly once, and not a fix. It assumes that the program must get the command as a `delivery` after the power loss. But limit 8 already allows `replayed` for a stop between a receipt and the hand-over. If a quorum saves the second receipt before the command enters the socket, both runs give `replayed`, and no command is a `delivery` twice. So the repeat is avoidable, at the price in the table, and stays a known issue.
