# Asking a fleet how it is

Nothing said whether controllers had taken a change, and a rollout that was restored with its key signed a second epoch of the same number.

## Who may ask

| Option | Outcome |
|---|---|
| The signing key | Monitoring would hold the key that can change every group, and its passphrase |
| Prometheus metrics | They have no authentication either way, and need a second port |
| A grant that the signing key gives to a reader | It cannot be revoked, unless it ends with its epoch. Monitoring with an older copy is then blind just after a change |
| **A key that the certificate names** | It is revoked by an epoch, as any key is, and an old copy of the folder can still ask |

The query is the members' own handshake under a name that no member can have. That already proves the answering key and passes on newer certificates, so noticing a stale folder needs no key and no new message.

## Whom to believe

Each member works out a margin, but the highest is a liar's choice, and the lowest is that of a member which is cut off. So the asker works it out from who answers and who disputes whom.
Counting every accused member as down lets one liar raise the worst alarm. A member's own health blames a smallest cover of the broken links. With sites that will not do, since a made-up dispute can move the cover to a site that is down already, and so raise the margin.
The asker takes the best margin over all covers, which a further dispute can only lower.

A member that does not answer counts as down even if its peers show it as up, because they take ten seconds to notice a lost machine.

Members pass epochs on, so one whose files were never copied looks well until it loses its data folder. The answer therefore has the epoch of its files too.

## Floods

Four members ran in one process on a busy machine, and two processes dialled one of them as fast as they could. Each row is one run of 5 s. The group was `ok` throughout.

| Flood | Connections a second | Broadcast to `confirmed`, median and p99 |
|---|---|---|
| None | 0 | 11 and 18 ms |
| Queries without the key | 7,400 | 16 and 48 ms |
| Queries with the key | 1,400 | 21 and 73 ms |
| Handshakes in a member's name, which have no allowance | 1,300 | 30 and 88 ms |

One allowance for all queries would let a stranger make a member look dead, so hosts that have shown the key have their own.

## Time

`benchmarks/fleet_status.py` plays 4,200 controllers in 389 groups, of which a tenth never answer. On a busy machine, three runs took 5.5 to 6.4 s with the page, and 6.7 to 7.5 s for 280 rings of 15. Three seconds of that is the wait for the silent ones.
The rest is one core's work, at about 0.6 ms for each controller. Groups are begun one for each turn of the event loop, so that this work does not use up a controller's time to answer.
