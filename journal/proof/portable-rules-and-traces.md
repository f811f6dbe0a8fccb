# Rules and traces for another implementation

## The problem

A trial port of a found protocol to JavaScript needed a simulator of its own to test it, and taking one `relay` for a `send` breaks totality.
`export` also refused a failing protocol, which is the one that a researcher wants to confirm in TLC.

## The rules

| Form | |
|---|---|
| The syntax tree, with roles and expressions | Not built. Every reader would have to get `remaining`, rounding, `f` and `next` right again. |
| One list of rules, with sets as bit masks | Not built. It leaves `next` to the reader, and a mask of 32 bits is negative in JavaScript. |
| **A list for each node, with sets as lists of ranks** | A device needs only its own list, and a plan looks like any protocol. Bracha's takes 2 kB at n=4 and 34 kB at n=31. |

A send to nobody, as with `next 1 of` a role that holds only the node itself, takes no lock in the step function. Such rules are left out, so the format needs no exception.

## The traces

The language lets a node put off any step, so a run of the group does not say what a program must do next. But all rules that one input enables have
that input's value, so they cannot block each other. A node that does all it can after each input therefore has exactly one right answer, and that is how controllers run.
A trace is a list of inputs to one node with those answers, taken from the controllers' own step function. It needs no simulated network, and can be played to one device.

The inputs were compared on 823 slips of copying in five protocols: a count off by one, or one sender or receiver too many or too few.

| Inputs | Slips caught |
|---|---|
| Runs of the whole group within the fault model | Not built. Under crashes alone no node ever sees two values, so they cannot tell `send` from `relay`. |
| Every possible message, in two shuffled orders for each node | 692 |
| **Those, and for each test its smallest quorums and its near misses** | 823 |

The shuffles stay because they mix rules, which the directed traces do only by chance. Bracha's protocol gets 53 traces (45 kB) at n=4, and 435 (2.3 MB, 0.2 s) at n=31.
Eighteen errors planted in the example interpreter are caught too. That interpreter follows the manual's text and imports nothing of the product, but has the same author as the exporter, so it does not show that
a stranger can follow the text. Where one rule hides another, a slip in the hidden one may go unseen.

A signature is a flag, `forged`, and not bytes. Real signatures would tie the format to the controllers' wire format, which another implementation need not share.

## Failing protocols

They are written without an option, and the exit code stays 10. To keep such a folder from being taken for a pass, it has another default name, its README begins with `FAILED`,
and `protocol.json` carries the verdict. Where only some fault models or plans fail, the passes are left out: a mixed folder would have subfolders that say "verified" of a text that must not be used.
The counterexample keeps the form that `replay` already reads.

## A range of sizes

`check --n 4..10 --json` prints the lines that the single sizes would, so no reader needs a second format. A size that the roles do not fit could have been skipped or have stopped the command.
It gets a row and exit code 2 instead, as a saved plan that no longer fits does: skipping would let exit code 0 seem to cover it, and stopping would hide the sizes that do fit.

## The library of the IEC 104 example

| Library | Licence | |
|---|---|---|
| c104 2.2.1 | GPL 3 | It has no wheel for Python 3.14. |
| **hat-drivers 0.10.10** | Apache 2.0 | It has wheels for 3.11 to 3.14, but needs aiohttp 3.13, and rbfoundry needs 3.14 or later. |

So neither can be in the `dev` extra. The bridge has an environment of its own and speaks the socket's JSON, and the test of the whole bridge runs only where `IEC104_PYTHON` names that environment.
The code that decides whether a command is carried out needs only the standard library, so it is always tested.
