# What a controller takes from callers, and shows them

## Certificates went to any caller

A controller greeted every caller with its name and its group's id, and answered a second call that repeated those with all its certificates, before it had checked a signature.

Now it greets only a caller that knows both, and sends certificates only after the proof of a key that one of them names. A newcomer still gets in, since it knows the older side's key and sends its certificates first. The handshake takes half a round trip more.

| Option | Outcome |
|---|---|
| Only present members get certificates | A removed member would never learn of its removal. |
| Encrypt the greetings, as Noise IK does | It would also hide names from an eavesdropper, but the caller must know the other side's key, and after a renewal it may not. Not built. |
| **Any key that a certificate names, also a replaced status key** | Chosen. |

A wrong guess: that nothing else needed the certificates. A rollout whose status key is lost used them to see that its folder is stale, or has a rival epoch. So the greeting now has the newest certificate's digest beside its number, and such a group is still `blocked`.

Metrics name the members, so `--metrics` needs a bearer token. It comes from a file, which Prometheus can read too. A token in the data folder would change with every lost disk.

## Closed connections' broadcasts were dropped

Past 512 clients and 32 MiB, the node dropped the oldest broadcasts of writers that had left. It now lets nobody in until they have room, and later callers wait in the kernel's queue. Refusing them instead would lose just as much, because a writer
that has closed never reads the refusal. For that reason one that has already hung up is now read even when all places are taken. The price is that new urgent connections wait too, while a lane is that far behind.

## Two writers' lines were joined

A pipe does not say where one writer's bytes end, and standard input was read by default. It is now read only with `--one-writer`, and the socket is served by default, in the data folder.

Simply not reading would have let a program of 0.7.0 write alarms that go nowhere. So a node whose input may hold lines refuses to start, unless it is told what to do with it. Standard output loses nothing, and stays on.
A rollout's folders lie deeper than the 107 bytes that a socket's path may have, so both ends reach a long path through a descriptor of its folder.
