# Who may say what a group is

## The problem

Up to 0.5.0 an epoch was whatever files lay on a member. Every change replaced every key, so each member needed a visit, and old key
files stayed dangerous ([stolen-old-key](../bugs/stolen-old-key.md)). The new controller lets members pass a change on, so a change must
carry its own proof. The documented commands had to go on working, and their example gives `keys` only the foundry's *public* key.

## Where the operator's key comes from

| Option | Why not, or why |
|---|---|
| The foundry's key signs certificates too. | `keys` never had it, and a group that runs a `.rbp` file has no foundry. A rollout does hold it, so there one key signs both, for different purposes. |
| A key in the user's home folder. | It is state that no backup of the group's folder holds, and a second operator would not find it. |
| A new key for each certificate, which is destroyed once it has signed the next. | No number could ever be signed twice. But `rm -r epoch-2` after a typing mistake, which is harmless today, would end the group for good. |
| **`operator.key` in the folder that `keys` writes, copied forward.** | That folder already holds every member's key, so it is no more secret than it was, and `--after` finds it. `--operator` keeps it elsewhere. |

Each certificate names the key for the next, and the digest of the one before. So a member that lags needs only what it already trusts, and
replacing the operator's key is an ordinary change. A certificate for four members is about 500 bytes.

The group file first showed its certificates as JSON. Replacing an address throughout the file, which is how people spell it their own way, then broke the
signature. They are now opaque, beside a readable list of members.

## One certificate for each number

A record beside the key holds the latest chain that it has signed. The first version wrote the record before the folder. A folder that was
not empty then used up a number, and the keys that were made for it were lost. Now the record is checked first and written last, under one lock.

A refusal with no way out was the second mistake. A removed key can never come back, so a certificate that removed the wrong member could not be
undone by the next one. Only the operator knows that it never left the desk, and `--discard` says so.

The same record closes most of [restored-rollout](../bugs/restored-rollout.md). With the key outside the folder, a restored rollout goes on from the
recorded epoch. If key and folder are restored together, they are byte for byte a rollout that never moved on.

## A certificate without a bundle

The design puts the bundle's hash in every certificate, but `keys` without `--bundle`, and `make_group`, are documented. Such a certificate has no hash,
and the signatures that begin the epoch name the bundle instead. The hash leaves out the proofs, because members that prove a `.rbp` file each make their own.

## Secrets that `make_group(after=group)` needs

It must return every member's key and sign with the operator's, from a value that programs also send to other processes. The secrets hang on the
group as an attribute that is no field, so neither msgspec nor pickle carries them. A first version put each public key in `Member`. Then
`make_group(name, old.members, faults)` would have made a group for which it returned no keys.

## The quorum condition

The design needs a quorum, less any faulty members, to be more than the liars. For thresholds this is what theorems A and B already demand of any
protocol, so `keys` has no second check. A test compares the two for all models of 3 to 9 members, singly and in pairs. Lists of placements will need
a check of their own, as will the rule for safe changes.

The simulator then found a rule that the design lacked. A closed epoch is believed only from more members than can lie, so a group that grew from two members
to four with a liar never gave its new members that history, and did not tell them. No runtime can mend that, so `keys` refuses the step.

## Converting old folders

| Option | Why not, or why |
|---|---|
| Keep 0.5.0's machine, and read events through it. | That is 7,800 lines, and formats 1 and 2 would be converted twice. |
| Sign the old broadcasts into the new chains, so that peers can fetch them. | No member holds the other origins' keys, and ids would change. |
| **Read the events straight from each format, and copy them into the log.** | Two readers of about 100 lines. The price is that a member that was behind at the upgrade stays so for the old history. |

Swapping the whole folder would need a writable parent, and two renames. Swapping three files would need a journal of its own. A second start of the draft
moves everything into `history.db`, and the old redo file has no record with the new mark, so one rename is enough.

The readers were compared with what each release itself prints for 20 folders of real processes, and for 1,248 folders from 151 seeds of 0.5.0's simulator,
with liars, lost disks and pruning: 33,906 events, all equal. There is one deliberate difference. A pruned run that spans a jump in positions is now two `missed` events,
so that a position inside the jump is still refused. Of the simulated folders, 134 held values that were received and not delivered. Those are reported as `missed`,
because in an unsigned epoch nothing shows that their origin sent them.

A folder of 253 MB with 300,201 events was converted in 6 seconds, in 75 MiB of memory, on a busy machine.

## Rollouts

An unchanged group of an earlier release stays `unchanged`. Calling it `changed` was the first plan, but a script that copies out changed groups and reloads
them would then have left files on every controller with which the old release cannot start again.

`--renew` used to replace all keys. A member with a new key is now a new member, and all cannot be new at once, so `--new-key` replaces one.

## A sixteenth field changed every digest

I expected that fields with defaults would leave earlier certificates alone, since defaults are not encoded. But msgspec sizes a struct's
map header by its declared fields, so the sixteenth made the header two bytes longer, and the pinned digest failed. `to_bytes` now encodes a
dict, whose header fits the fields that are present.

## Keys of small order

`cryptography` verifies a constant signature for many messages under such a key. `check_key` knows all 14 encodings. Refusing them whenever
a certificate is parsed was simpler, but a group that had once listed one could then never open its files, not even to replace the key. So
the check runs where a key is typed or read, where a certificate is signed, and in `verify`, through which every signature passes.
