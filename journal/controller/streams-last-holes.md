# Signed marks, and a broadcast that outlives its epoch

## A pair's false `missed`

A member loses its folder with an unconfirmed batch, of which its partner has only the header. It recovers. The partner then turns Byzantine, shows the header, and calls that slot old.
The rule took the header as proof of a lost folder, and so of a correct partner. But the proof outlasts the fault.

| Option | Verdict |
|---|---|
| Believe a header only in streams that are newer than the last recovery | A second copy can hand the partner a share of an older stream afterwards. The folder that stays could then never skip, so a false report would become a loss. |
| Fetch the share that follows a range before reporting it | That share may have been lost with the folder, while the partner has delivered part of it |
| Put the running weight in each header | The proof of a mark would need a header of every higher stream |
| Let the origin sign its marks, and the partner keep its own too | Two folders that each sent less than a share move the partner's mark, and nobody has signed that one |
| **Only the origin makes a lane's mark, and signs it** | Chosen. It replaces the rule about lost batches. |

A liar could now sign no marks, and fill its partner's disk. So a member takes no more of that lane while its history is half again too large, and the lane has over two shares and two largest batches. A correct origin's marks leave less than that.
I hoped that counts would then need no header. They do, since a liar could add slots to a stream below a true mark, which would be reported as `missed`.

## Force in such a pair

`keys` refused a forced closing while a replaced key's epoch was open, and members did not check. They cannot check that: a group file keeps no signatures from before a forced closing, so an emptied member could not tell whether the epoch had closed.
The chain of certificates now refuses force in such a pair once any key has been replaced, and `keys` has no check of its own. Such a pair loses little, since its epochs close by themselves.

## A broadcast that outlives its epoch

Seed 21026905 was the only failure among 42,000 on ad3b774f. A copy of `b` confirmed a broadcast with `a`. The first folder, cut off, sent a later one in its lower stream. Then `d` replaced `a`, and confirmed that one.
The argument for order needs the holders to meet the strong set that ranked the higher stream, and a new epoch's holders need not. The model had missed it, because its runs never left their stream's epoch.

| Option | Verdict |
|---|---|
| Rank a stream again in each epoch | Simplest, but a removed member's last broadcasts would be `unconfirmed` whenever no strong set ran |
| **A lasting set of each earlier open epoch must pass the batch too** | Chosen. The closing needs those members anyway. |

That still left a run, found by reasoning. The first folder learns of the closing from its files, and confirms on counts from before the closing handed the higher stream on. So after a closing, a strong set of the first open epoch must show it.
I first asked that of every open epoch. Seed 634507 under `--upheaval` then showed a removed member that waited for an absent newcomer, and held up the next closing.
The model now lets a run enter the next epoch, and fails without either clause. The judge had demanded a verdict in the very state of this seed, and now allows a wait there, which must name a member and end on `attest`.

## What health blames on whom

Under `--upheaval`, seed 1051 showed a sound peer as `recovering`, because the batch that it had needed an absent member's word too. A restarted member doubts its peers so that an image never shows all members as `up` too early.
An absent member already prevents that. So health now doubts no peer while a member is absent. The waits of a blank folder are unchanged.
My first mend still doubted a peer for what the members in reach could give. Seed 26057694, the only failure among 59,000 on feebe750, showed that this was not simple enough: a peer had called slots stable on a lost folder's word, after a change to a model in which one member is a quorum.
With all members connected, such a doubt still lasts until the earlier epoch closes.

The same step removed a loss. Under `uniform` crash faults only a blank folder had waited for its peers' open slots, since a dead origin's slot may never end. Now every start does, and shows it only while all members are in reach, when such slots do end.
The judge's excuse for that loss is gone, and the model's limit has become a clause.

Seed 500635 of the group `uniform-3` failed before and after that change. The simulator had dropped the votes of a first status, and passed its end. No connection can do that, so the fault now drops the end too, in such groups alone.

## A skip beside peers that had the batch

Seed 23017072 was one of two failures among 39,000 on 6429821d, and it fails on ad3b774f too. A member skipped old slots after three failed requests, of which two had failed because its connections were reset. Five connected peers had those slots.
Giving up after three requests is a defence against a liar that claims what it never serves. Under crash faults a claim is true, so a member now waits for as long as the claimant stays connected.
Among liars a lost connection still counts as a failure, since a liar could otherwise hang up whenever it is asked. A `missed` is then within the promises, as a share has followed.

## An empty folder that an image had told its past

Seed 23035684 came next, and also fails on ad3b774f. Under `crash:2` an empty folder learnt its past from a quorum that was one image. A sound peer then showed it more, and was cut off just before the first ordinary broadcast, which overtook a confirmed one.
The versions were right, so no promise broke, but the wait exists to prevent this. The folder now waits anew whenever it is shown more, until it has sent one.
If the sound peer leaves and the image stays, the folder must still go on, since the peer may be dead and the batch unconfirmed. The judge would fail such a seed, and has been left as it is.

## A folder that only the origin had heard

Under crash faults, an empty folder now stays blank until it has heard all its peers, even if a strong set has never heard of its name. Only `up` waits for that.
The one clause alone failed four seeds in 12,000 (29000469, 29106064, 29108916 and 29110825). Newcomers were no longer `up`, so no quorum could tell an emptied member its past. A status now says apart that a newcomer has caught up, and a folder that has caught up with all its peers needs no quorum.

That version failed three of 65,000 new seeds (30050208, 30059133 and 30063079), which all pass without the fix. It kept a new folder blank if any open epoch had only crash faults. But a blank folder cannot vote in a Byzantine epoch,
so beside one dead member an accepted broadcast of such an epoch waited for `attest`. The folder now waits for all only if no open epoch has Byzantine faults. No sweep of 100,000 seeds has passed on one commit.

## A seed that still fails

In seed 29108367 a new broadcast comes as `replayed`, because two new peers, an honest set, showed it in their first answers. That is [a listed choice](streams-choices.md), and breaks no promise.
The judge allows it only if those peers had delivered the broadcast by then, and they had only vouched for it. The judge has not been widened.

## A late `missed`

In seed 7494 of the lying pair, a liar claimed an old slot of its own and served nothing. Its partner skipped after three requests, which the judge took for a write while idle.
I wanted to stop doubling the wait for a source that sends nothing. But three plain waits are nine seconds, and a dead connection is noticed after ten, so a paused partner would cause a true loss. A case and a mutant now keep that wait.
The seed passes only because signed marks have changed its course. Seed 28000897 then failed in the same way: liars gave out the bodies of their own broadcasts ten seconds late, and members wrote them down.
No runtime can prevent that, so the test was wrong. It now demands the same idleness nine seconds after the last event of a liar's name, for up to a minute. That is a change of the judge, and no fix.

## A liar that keeps a member `recovering`

This stays open. A member could be freed once its new instance has cast all its recalled votes again, which would end the written case. But a liar can make it send a vote that rests on the liar's own, and never repeat that.
The member then cannot know what else it had been obliged to send, in a protocol that the search has found.
