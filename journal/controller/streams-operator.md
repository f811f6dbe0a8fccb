# The operator's side of the machine with streams

## The problem

The new rules need three things from the operator that the old ones did not: which keys are gone, when to close by force, and an archive for each upgrade.
They also need the last closing in `group.json`, or a retired key can show a closed epoch as open to a new or emptied member. The members make that proof, but the operator makes the files.

## How the closing reaches the files

| Option | Why not, or why |
|---|---|
| Each certificate calls all keys gone that earlier ones removed. | It needs no proof. But if the epoch is in fact still open, a correct member becomes a fault without the operator knowing. |
| A file of its own beside `group.json`. | It would have no race with the operator's copying, but there would be two files to carry back, and one could be forgotten. |
| A node writes all its certificates into the file. | The bundle and the key beside it may be older, and the next start would refuse them. |
| **A node adds the signatures for the certificates that its file has.** | Chosen. `keys --closing` takes such a copy, and a rollout gets the signatures with the status query. |

A node compares the file again just before its rename, so only a copy that lands within that instant is lost. The member then shows the old epoch, and the operator copies again.
The file keeps only the signatures that the proof needs. Those are the last closing's, and an earlier closing's if it let a member go.

`keys` demands the proof only if it adds a key while an epoch that its file shows as open has a retired key that is not gone, or another fault model. So renewals and plain growth need none.
A rollout with `--offline` and `make_group` do not demand it. There the gap lasts until the new member first hears from its peers.

## Which changes are refused

Draining makes any removal safe as long as those that leave are alive. The check on how many may leave at once stays all the same, because they may turn out to be dead,
and a rollout in which controllers are renamed would have the operator empty their folders.

The check that enough members stay to outvote the liars about closed epochs is gone. While the old epoch is open its members' word counts, and they owe that history.
The simulator confirms it for a pair that grows to `byzantine:1`, and for `byzantine:1` to `byzantine:2`. A forced closing has no such time, so it may only replace or remove gone members.
With that it passes every other check, since its purpose is a group that has exceeded its model.

**A wrong guess.** I expected that removing a dead member without `--gone` would only delay the closing. Under `crash:1` with three members it also stops all confirmations, since the
new streams need a strong set of the old epoch. That is the commonest change in a fleet, so a rollout now blocks it when the member does not answer.
It also blocks `--close` for a group that is all up and closed, because routines written for 0.7.0 end with `--close all`.

## Telling the releases apart

A group file of 0.7.0 looked like today's. `keys` would have signed an ordinary change that neither release could run. A new format number in the file was the first idea, but the key's record and
`status.key` hold only certificates. So a certificate now has a `generation`, and one of generation 0 can be followed only by one that names an archive.

A rollout finds each archive in the group's own folder. An option for a folder of archives would have needed a further path in proposals, and a copy for later epochs anyway.
The controllers' folders get hard links, since 16 members and a renewal of 8 epochs would otherwise hold 128 copies. A proposal's step names the digest.

## Old folders and their groups

A folder from before 0.4.0 knew its group only by a digest of members, faults and protocol, and others went by their addresses when key sets could not be compared. Both guesses are deleted.
Such a folder is now converted only with an archive that shares a broadcast with it. Key sets are also compared when the archive is made, so another group's folder of 0.4.0 or 0.5.0 no longer gets into it.

## `--discard`

It used to sign a number twice, which split the group if a member had been given the first. It now signs the next number, and calls the mistaken keys gone. The price is that a member
which the mistake removed needs a new key, and that a mistaken `--close` takes effect.

## What was tried

A group and a rollout with a passphrase were run with release 0.7.0, through a removal, a new key, a closing and a member that was down. Both were then upgraded by the manual, as real processes on one machine.
Every member kept its events and positions, and the one that lagged and one that was emptied got the rest from the archive. The unit's `ReadWritePaths` has not been run under systemd.
