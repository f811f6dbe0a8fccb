# Deploying plans

## The problem

The machine could run a plan for each origin under a list of placements, but no command made such a certificate, and a bundle's plans were trusted without
proofs. Its rules also need every pair of members to exchange statuses, while three of the eight example networks lack links: 45 of the 105 pairs on `ring-15`.

## What a certificate says

| Option | Why, or why not |
|---|---|
| The list of placements | It was there already. At the limit of 50,000 it takes about 400 KB, and a handshake carries 60 KB of certificates. It has no links, and `keys --after` could not name the faults. |
| The network file | Up to 64 KB, and an edited comment would be another certificate. |
| The fault models' text, with sites, the named domains and the links as masks | Chosen. It is under 2.5 KB for every example. Placements are listed only when they are needed, so a stranger's unsigned certificate costs nothing. |

A plan's proof carries the adversary that it was proved under, and a member compares that one's placements with its own. Comparing keys would have been shorter, but
it would tie every stored bundle to today's canonical labelling. A first version accepted proofs that covered more than the group's faults. That is sound, but a group that moved
from `byzantine:1` to plans for the loss of a site would then have kept its old quorums without a word, and stopped confirming in the outage. The placements must now be equal.

Quorums were scans of the listed sets, and there can be 12,870 of those. Each is now one bit of a table.

## Members without a link

| Option | Why, or why not |
|---|---|
| Demand that every pair can connect somehow | A network file lists routed paths as links, so a missing link means that there is no path. Rings and hubs could not be deployed. |
| Signed statuses that neighbours forward | It needs no routes, and a liar could delay nothing. But it costs a signature for each status, and changes the rules for starts, handovers and health, which have been model-checked as they are. |
| Relay frames inside the neighbours' own connections | Needs flow control of its own, or a large batch would hold up votes. |
| Relay the whole encrypted TCP stream, on a route that the caller picks | Chosen. The machine and the handshake are unchanged. |

A caller cannot tell which relay failed. Counting failures against each relay, and taking the route with the fewest, need not end: correct relays are blamed with the liars,
and a long clean route can stay dearer for ever. So the caller keeps the failed routes, and avoids some set of possible liars that touches them all. Each failure rules one set out.

A relay that passes a byte a second is not silent. The first rule gave a route up when its peer had not been `up` for ten seconds. `chaos controllers` on `ring-15` showed
what that does while a liar forces a round every three seconds: all peers look behind, and members closed good connections just when they needed them. A route is now blamed
only while the neighbours that are `up` cannot all be liars.

Delays under ten seconds go unnoticed. A probe after each status would double an alarm's frames between such pairs. A timestamp in each frame would cost four bytes and
could cut the ten seconds to about two, but would need a change of the channel, and was not built.

uvloop's `sock_connect` looks even a numeric address up on a pool of four threads, which made the live runs' template unsafe to fork. A test caught it.

## What was checked

`python -m testbed.controller.sparse --seeds 6000` ran the simulator's faults on the examples' plans and two tiny networks, and 5,010 seeds relayed a connection. One seed
tripped the simulator's own guard against livelock, when a liar sent 30,000 pieces at one instant. No promise was broken. That simulator models routes, and does not run the relay's code.

The first `chaos controllers` on `ring-15`, at 50 broadcasts a second, failed after 74 faults. Besides the routes above it showed two faults of the machine. Members did not get level
between a liar's rounds. And a member with an empty folder and a clock set back signed before it had fetched its own chain, so its broadcasts came `late`. With all three
fixed, the same command held all ten promises through 79 faults.

## Bytes

On `ring-15` as real processes, with a counting proxy on each link, idle bytes were 0.9999 of the computed figure. Fifteen alarms took 87% to 88% of theirs between
sites, and 66% to 70% within one. The guess had been at least 70% everywhere. The gap is votes that answer a vote, and so carry no copy, which depends on timing. The figure stays an
upper bound, and the test works the floor out from the plans.

Statuses dominate: 27 pairs cross each link of the ring, for 44 MB a day, or 205 MB with headers, against 7.3 KB for an alarm. Only a longer heartbeat or forwarded statuses would change that.

## Fleets

An inventory's budget is in messages, and a search on a network limits prices. Reading the column as a price would have changed its meaning in silence, so it is applied to the answer.
A network file must list exactly the group's controllers, which settles three things that the reader would otherwise ask about: odd names, names that are in several groups, and groups that span sites.

`python -m benchmarks.network_fleet --groups 20 --workers 4` took 161 s for 62 searches on a loaded machine, and confirmed 19 groups. The other has a limit on delay that no plan met.
A coordinator needs 0.3 s for each request's bounds, and the command submits one at a time, so 400 groups cannot take under two minutes even if nothing has changed.

## What an independent test of the relays found

- Routes followed only the newest certificate. A ring of 7 that had been given the certificate for a ring of 9, and was restarted before the two new members came, fell into two islands. A member now tries the links
  of the running certificate and of every coming one, and keeps any route that works until the change is over.
- Only liars and single members were suspects. With a site that was slow but connected, under `crash:1@site`, a pair tried that site's two relays in turn for ever. Every set that may fail together is now a suspect.
- The first cure tried the newest network first, so a pair with a link in the running epoch could end up voting through a relay. It also kept one list of failed routes, so a route over links that did not exist yet
  cleared the true suspects, and a working route was never tried. The running network is now first, and each certificate has its own list.
- Routes that were tried while the peer itself was down counted as failed, so a pair that met by the long way round kept it for ten minutes. Those routes now get a second try once the pair has met.
- Getting round a slow site still took over 70 s, for three reasons. The cheapest unsuspected route led through the same site's next relay, so a pair without a connection now takes the route whose relays are in the fewest suspect sets.
  The patience grew with each route, and now grows with every fourth. And an end that had not heard of the old connection's close refused the new one, as if both had dialled at once, so the good route was blamed.
  With all three cured, a ring of ten was level after 23 s instead of 79 s, and a ring of fifteen after 49 s. Each figure is one run on a loaded machine, and the cures were not timed apart. Other seeds took 63 s and 46 s.
