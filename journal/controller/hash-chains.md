# A controller on signed hash chains

b61f0fd is the last commit of the old design. [The rules](../../docs/internals/controller.md) describe the new one.

## The problem

After a round of patches the old controller had grown from 5,700 to 10,300 lines, and had 28 open bugs, among them forgeries and split sets. Most had one cause. A member inferred from seals and
timers what nobody had stated: that an epoch was over, that a gap was real, or that a disk was current. Each patch added a kind of evidence, and each new kind had cases of its own.

## The options

| Option | Why not, or why |
|---|---|
| Patch on | Each round of fixes had found as many bugs as it closed. |
| End an epoch at a point that a quorum reports | One member may deliver and go away before anyone else has heard of the batch. The model's mutant `no-word-is-enough` splits the set in 107 states. |
| Detect a lost folder, and treat it apart | An old copy and a restart can give the same start, so the detection cannot be complete. |
| **Signed chains, with a change of epoch as the only cure** | Safety rests on signatures and hashes alone. A lost folder, a liar's fork and a stuck slot all end in the same handover. |

## Where the code departs from the first draft of the rules

The draft held in 40 scenarios of the model. Each change below that the model can express was put into it, and all 40 were run again.

| The draft | The code | Why |
|---|---|---|
| A member holds a batch when its whole window is on disk. Pruning spares the windows of heads. | It needs only the part that is not old, and drops anything old. | Holding then never has to be undone, and pruning needs no search. |
| A member that lags fetches headers first, to see which vouches cover which batches. | It asks the peers that are ahead whether they vouch for a lower tip. | A liar can sign an endless chain of headers. A question and its answer need no storage. |
| A decided batch in slot 0 may cause a skip. | Only a stable one may. | Every skipped place is then old or about to be. |
| A member vouches for an old batch without holding it. | In the batch's own epoch it asks for a round instead. | A vouch there is only a hash. With too many liars, a hash that nobody had signed gave a `missed` for a correct origin. |
| A handover is a list of heads, of up to a million. | It is the list of a member's vouches for earlier epochs, read in pages from its sender's disk. | A bound at the receiver would have had to drop a correct member's word. |
| An origin's `Hello` says which broadcasts are new. | It says so once it has caught up, and all peers' headers count until the start is over. | An origin that had lost its folder too showed nothing, and its old broadcasts were deliveries again. |
| The first epoch needs no signatures. | Every epoch begins with a quorum of `Ready`. | It removes a special case, and settles the bundle when the certificate names none. |
| A vote omits what follows from the parent. | It omits only what the vote itself implies. | That costs about 45 bytes on the first vote over a link, and needs no state for each link. |
| Nothing is said about a closed batch that too few confirm. | It is reported as `missed`, once. | Three separate runs ended in a silent loss. The model's limit `closed-and-outgrown` shows the simplest. |

## Wrong guesses

**Fetching the history before vouching.** The first version walked back through a whole gap before it vouched. The gap then had to fit on the disk, so a member with a short history skipped what its peers still had.
Now only the window is fetched first. The gap is traced by headers when the batch is delivered, and fetched a share at a time, oldest first. Our next version stopped voting meanwhile, which held up a group that needed that vote for ten seconds.
It now goes on, and gives the gap up when too much waits behind it.

**One member's word for a closed batch.** We let a member confirm any closed batch that it had delivered. With a liar's word that is an honest set. The model found in 128,056 states that a third member, which had dropped the hash, then reports a needless `missed`.

**Passing on every vouch.** A member that had given a lane up passed on vouches for batches that it lacked, and its peers fetched them for ever. It now only answers whoever named the batch.

**Deliveries that outlive their epoch.** A delivery that was still fetching went on after the change, and delivered a batch that no handover named. That split the set in 3 of 21,000 seeds. It is the mutant `old-epoch-runs-on`, which we had written by accident.

**One doubt for all programs.** Whether a broadcast is `replayed` was first a state of the member. A visitor with no position could turn another program's commands into replays. Ending that state early let a command be delivered twice.
The doubt now belongs to the positions: each program that starts without one gets a series of its own. The price is that two programs may know one event by different positions.

**Counting forks by place.** Rule 9 first counted a batch only if another had its place. Liars filled disks in five other ways: with roots in rounds that never were, with losers that came first, with bare headers at old places, with a chain in an ended round, and with windows under votes that never win.
We considered counting all that a lane must keep, against one limit. A liar could then name many real, old heads of a correct origin to a member without a quorum, and make it give up a correct lane. So each batch that counts still needs evidence of a fork, and the other cases are bounded where they arise.

**Trusting the socket's back-pressure.** The queue of a slow uplink lies outside the member, and with frames of 64 KiB a source below 25 kB/s seemed to send nothing. Bodies now keep a window that follows the round trip. Counting pieces in the acknowledgement let a liar open the window, so it echoes a nonce.
Halving on every late round trip made alarms back up for seconds on starved processors, so small batches now pass the window. On links that stalled for 80 ms in every 160, a member that had fallen behind got only half the traffic.
Cutting only after longer delays did not help, since the window never grew. Letting the base round trip drift upward did not help either, and held alarms up on slow uplinks. What worked is a floor of 256 KiB for a link that has once been fast. A new connection has never been fast, so the delay of a frame that travels alone, with nothing in flight on any link, is also discounted.

**Any progress is good enough.** A liar that served just over 64 KiB a second kept a member behind for good. Sources are now timed, and one that is twice as fast takes over.

## Processor time

Sixteen machines ran in one process, with 500 alarms a second and no signature checks. A delivery took about 280 microseconds of the machine's time. The host was too busy to time small changes, so the table counts
Python's function calls for 24,000 deliveries. Each row takes one change out of all three.

| Variant | Calls, millions | Kept |
|---|---|---|
| All three | 20.1 | |
| Without: look for something to probe only after the vouches were added up, or when its timer is set | 23.3 | Yes |
| Without: look at the epoch once a tick, and at the history's size only when it can be full | 21.2 | Yes |
| Without: do not add up after an own vouch that no peer is ahead of | 20.3 | No: 1% did not pay for a subtle condition |

What is left is spread thin. The largest parts are counting votes, delivering, and writing frames.

## Size

We had estimated 2,650 lines. The machine has about 6,200, against 7,800 before. The estimate left out most of what bounds a liar: paging, quotas, the choice of sources, flow control, pacing and positions.
