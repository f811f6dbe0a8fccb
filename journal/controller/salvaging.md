# Handing on after a forced closing

Among liars, `--close` may leave one holder of a confirmed broadcast, which is no honest set. ad3b774f [dropped such a broadcast in silence](../bugs/close-drops-held-broadcast.md).

| Option | Why not |
|---|---|
| Only report `missed` | The data is on a living member's disk |
| Vouch on one survivor's word | A lying survivor could give members different batches, at any later time. The mutant that does so splits three members |
| Believe only a batch's living origin | It loses the broadcasts of gone origins, and still splits |
| Broadcast the old batches again in the new epoch | They would get new ids and versions, or need a new kind of batch |

The chosen rule has two steps. A member pledges the slot to a batch on a survivor's word, and vouches once a quorum of the present epoch has pledged the same one. A survivor's word counts only up to the counts in its first status after the closing, which each folder saves. Otherwise a survivor that turns later could add to the closed epoch with a gone member's stolen key.

A wrong guess was that the counts are known as soon as the survivor shows the closing. Two of 600 seeds with forced closings lost a broadcast, since the closing had deleted its stream as empty while the first count was on its way. Members now connect anew to the survivors, and take a whole status. A third seed had a survivor die, and the others waited for it before they skipped to the start of a trimmed history. It now gets 20 s, like any absent peer.

It costs one reconnection at a forced closing. Members poll for each other's holdings, 64 slots at a time, so a long history that only one member has comes slowly. Later broadcasts of the same lane [wait for it while it moves](../bugs/forced-closing-reorders-a-catch-up.md). After a longer standstill it may come as `late`.

A survivor that lies at the closing can still have members agree on batches that a Byzantine or stolen key has signed, or report a false `missed`. Such an epoch was beyond its model. A lost broadcast that no later batch names is known to nobody, and cannot be reported.
