# Upgrades of running groups to 0.11.0

Each earlier release was installed from its own commit, and wrote a rollout with its own cluster. Its controllers ran as separate processes on one busy machine, from their `start` scripts.

## Under load

On every device, one program sent about 30 broadcasts a second, a fifth of them urgent, and another read from its saved position. The upgrade followed the changelog. From 0.8.0 on, that restarts one member at a time, and after the second restart the mixed group took a certificate from the new release. Earlier groups were stopped and archived. Each group then had a key replaced, still under load.

The judge demanded that every accepted broadcast reach every reader once, in its lane's order, with one text and one version, and that no `missed` come.

| From | Group | Accepted | Deliveries | Lost, repeated or refused | Its earlier dossier |
|---|---|---|---|---|---|
| 0.10.0, 28359c6f | 5, `crash:2` | 9,015 | 45,075 | 0 | `complete` |
| 0.9.0, cc80bdd0 | 4, `byzantine:1` | 5,721 | 22,884 | 0 | `complete` |
| 0.8.0, ad3b774f | 4, `byzantine:1` | 4,708 | 18,832 | 0 | The facts are whole, and the page is in doubt |
| 0.8.0, ad3b774f | 7, `crash:3` | 14,014 | 98,098 | 0 | The same |
| 0.7.0, da520680 | 4, `byzantine:1` | 1,942 | 7,768 | 0 | The same |
| 0.6.0, e3a7204a | 4, `crash:1` | 2,212 | 8,848 | 0 | The same, but its live run is too old |

Every event was a `delivery`, and no position was refused. In each run, `fleet status` ended as `ok`, and a new dossier was `complete`. Each was run once.

## Older rollouts and folders

Rollouts began with 0.4.0. Those of 0.4.0 and 0.5.0 (b61f0fd) were `unchanged`, took an empty archive and a further change, ran, and gave a `complete` dossier.

The data folders of 0.1.0 to 0.5.0 were not run under load. `tests/controller/migration` converts a recorded group of each, and compares every event with what that release had printed.
