# Recording the controller with streams on real processes

The machine with streams was to replace the old one only if a recorder on real processes held. A model that had written none of the controller ported [the recorder](../../testbed/recorders/controllers/README.md),
wrote its judge anew from [the promises](../../docs/internals/controller.md#the-promises), and then read the runtime, the operator's commands and the upgrade for ways to break them.
Everything ran on one shared machine of 32 cores, at a load of 45 to 180.

**All 16 runs after the fix of the order below held, with 106,602 broadcasts sent and 101,849 confirmed.** No run, earlier or later, lost a confirmed broadcast within the model, reversed two confirmed settings,
or gave a correct origin's command twice. The recorder's README lists what is judged.

## The last runs

The first eleven ran on a commit with the fix e1ffc5da but without 8971119f. The last five ran on be8c89a0, which also has that and 284733cb. Three of those five took only some of the larger steps.

| Group | Options | Seed | Sent | Confirmed | Starts | Lost or old folders | Liars' broadcasts |
|---|---|---|---|---|---|---|---|
| Pair | | 25 | 6,066 | 5,274 | 44 | 13 | |
| Pair | `--prunes` | 26 | 5,432 | 4,463 | 42 | 11 | |
| `crash:3` | | 23 | 12,745 | 12,679 | 62 | 22 | |
| `crash:3` | `--prunes` | 24 | 10,030 | 9,942 | 60 | 23 | |
| `crash:3` | Upgraded from 0.7.0 under load | 30 | 3,431 | 3,384 | 35 | 8 | |
| `byzantine:2`, no liar | `--quiet` | 7 | 2,589 | 1,675 | 61 | 15 | |
| `byzantine:2`, one liar | | 21 | 21,262 | 20,858 | 59 | 17 | 4,755 |
| `byzantine:2`, two liars | | 22 | 7,491 | 7,160 | 25 | 0 | 2,441 |
| `byzantine:2`, two liars | The protocol of 38 messages | 29 | 5,057 | 4,922 | 24 | 0 | 1,928 |
| Ring of eight, `crash:2` | | 27 | 6,901 | 6,749 | 46 | 17 | |
| Ring of eight, `byzantine:1`, one liar | | 28 | 5,103 | 5,035 | 21 | 0 | 1,290 |
| Pair, on be8c89a0 | `--prunes` | 31 | 4,704 | 4,116 | 41 | 16 | |
| `crash:3`, on be8c89a0 | `--prunes`, four steps | 32 | 5,087 | 5,040 | 46 | 16 | |
| `byzantine:2`, one liar, on be8c89a0 | Two steps | 33 | 2,091 | 2,063 | 22 | 0 | 587 |
| `byzantine:2`, two liars, on be8c89a0 | Three steps | 34 | 3,737 | 3,621 | 14 | 0 | 2,250 |
| Ring of eight, `crash:2`, on be8c89a0 | | 35 | 4,876 | 4,868 | 33 | 7 | |

A broadcast is not confirmed in the record if its origin was killed first, or if `--quiet` did not ask.

## Earlier runs

Forty runs, from 740efdad on, sent 330,051 broadcasts through 1,522 starts and 359 lost or old folders. They also covered 3, 4, 9 and 16 members, `uniform`, a liar beside a crash, two models at once, a signed protocol,
changes of the model and of several members at once, `--discard`, writes that fail, and five upgrades from 0.7.0. The last four of these, and the upgrade in the table, used subclasses of the recorder that were not kept.

Thirty-two held at once. One showed the bug of the early alarm below. One showed that an upgraded pair's member sends only urgent broadcasts while its partner is dead, until it is attested.
Six failed the first judge, which demanded more than the rules promise. Their records passed once the judge had these exceptions, and it counts each use of the first five.

| The judge had demanded | What the rules say | What it demands now |
|---|---|---|
| Confirmed broadcasts of two folders come in order | Only absent members may have the earlier one | That order if the later folder had delivered the earlier one, and an exact `late` |
| A sound folder's broadcast is never `unconfirmed` | It is once the origin's mark has passed it | A share was sent in its lane before the verdict |
| A sound folder's broadcast is never `refused` | It is if the other lane passed it and its stream ended | The other lane accepted one while it waited |
| One folder's broadcasts come in order | Nothing waits across a forced closing | That order, unless a forced closing may lie between the two |
| A liar's broadcast is never a `delivery` twice | A liar can misdate a batch | That, unless the receiver lost its folder in between |
| All get what a device had delivered, even if it was written off and came back | What a gone member alone held is lost | All get what was sent after it had stopped |

The first runs with liars were given up, because the recorder waited for what the rules leave to the operator. Beside a liar, an emptied or restored member often stays `recovering` until a new certificate,
and the liar usually holds up that certificate's closing until its key is replaced. Health named the liar each time. The recorder now takes those two steps.

## What was found

| Find | How it showed | Outcome |
|---|---|---|
| An early alarm hid a lost folder's confirmed command from the next stream | An empty folder signed an alarm, delivered the old `OPEN`, opened another stream and signed `CLOSE`. That named only the alarm's stream. After a later forced closing, a lagging member got `CLOSE` first | Fixed in e1ffc5da |
| Two confirmed commands came as `delivery` in reverse, which the manual did not allow | The origin lost its folder, and sent while the holders of the first were cut off | Unavoidable. The manual now says to act only on a `delivery` that is not `late` |
| A group file that was copied in without SIGHUP never got the closing | The manual's own steps | Fixed in 220921f4 |
| The advice for a dead member was circular | With one dead during a replacement, `keys` refused `--gone` and advised `--gone` | The message and the manual name the way out |
| `unconfirmed` raised no alarm | A key ran twice for 15 seconds, and no member said so | Fixed in 963fc614 |
| One slow origin made every peer say that the group was outside its model | One setting of 1 MiB over a link of 40 KB a second | Fixed in 284733cb |
| The test liar crashed after a new key | Any renewal of its key | Fixed in 60a616ba |
| A device that was written off keeps what it alone had delivered | It came back on its old folder, under Byzantine faults | The manual says how it should return |
| A member that knows of a second archive cannot restart with the first | It crashed before its turn, and exited with 2 | The manual says to copy the file to every member first |

These found nothing: 120 certificates while a member was down, 275 starts in one epoch, 25 folders with bytes overwritten or files cut or deleted, and 40 stops of an embedded member.
On the slow link, alarms beside large settings took under a second. The earlier recorder of pipes and expiries, given `--one-writer`, held on three and four members. In a pair it objected once to the order across a lost folder, as in the first row of exceptions.

One wrong guess cost a repeat: a removed member seemed never to exit, because the rig gave a newcomer no working address for it. The signed addresses now lead to the members.

## Does the judge see bugs?

Five bugs were planted in copies of the controller, and each ran once on three members.

| Planted bug | The judge's report |
|---|---|
| A broadcast is confirmed without holders | Confirmed and lost, 81 times |
| A batch from before a start counts as new | A `delivery` of what the program had, 28,266 times |
| No batch waits for an earlier stream | Out of order, 2,714 times |
| Every stream has rank 1 | The members never came `up`, and 1,766 broadcasts got no verdict |
| A member drains without waiting for what it owes | **Nothing,** also in a second run in which the removed member alone held large settings. The likely reason is that a removed member also waits for its own verdicts |

## Not tried

Cuts of power, separate machines, datagrams, prefixes, outages of whole sites, changes of members on a network, the systemd unit, upgrades from before 0.7.0, and a liar during an upgrade.
The record shows a member's votes only through what is delivered.
