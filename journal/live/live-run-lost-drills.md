# A run that loses a node during the drills

## The problem

A node that is faulty in the acts may vanish at any time, and the run goes on. But in the drills every node is correct
most of the time, so with one missing they cannot be judged. The run skipped them, along with the count of messages, and could
still end `confirmed`, with `"drills": 0`. The manual listed that as a limit, and a test asserted it.

It was thought to need several machines. It does not: a node process that is killed, say for lack of memory, leaves no traceback
and looks the same. With a kill planted in one node, a blind run on one machine confirmed `wrong-echo-quorum` at n=5. The drills
find nearly all that a blind run finds, so a run without them says little.

## Options

| Option | Outcome |
|---|---|
| Call the run unfinished | Right, but it withdraws the promise that a faulty node's machine may lose power at any time. In the last trial on virtual machines, 13 of 71 runs lost one |
| Start the node again, and repeat only the drills | Its return is a restart with a lost disk, which the first audit and the count of messages would have to allow for |
| Judge the drills in which the lost node is faulty anyway | Covers only the placements that hold it |
| **Begin the run again with the same seed** | Chosen. It costs a quarter of a second, and the second try is an ordinary run |

There are three tries, within the one deadline. A node that left a traceback ends the run at once, since another try could hide the bug.
Apart from that, the outcome is `confirmed` only if drills were judged, whatever path led there.
