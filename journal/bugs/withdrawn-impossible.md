# An `impossible` that outlived its build

A request on a network is refused by theorems that read its placements, which the checker's build lists. Withdrawing that build took back its proofs, but left its refusals and lower bounds standing.
The theorems themselves were in no build, so a slip in one could not be withdrawn, and a kept preparation would have outlived the release that fixed it.

| Option | Why, or why not |
|---|---|
| A third kind of build for the theorems | More to explain and to list, and the placements would still be the checker's |
| **Put the theorems in the checker's build, and store that build with each preparation** | Chosen. A change to a theorem is then a new build, and kept preparations are looked up by build |
| Prepare such requests again, and restore their bounds | An `impossible` that turns out possible would need a search, and a closed request has none. So the answer says to ask again |

A withdrawn build's bounds are shown as 0, which is always true, and its `impossible` as `none-found`. The withdrawal lists those refusals.

Without a network the theorems take microseconds, so each read applies the replica's own. No withdrawal is needed there.

The first version had a hole, which the recorder of withdrawals found. A coordinator that was not upgraded went on preparing single requests with the withdrawn build, and what it ruled out closed as `none-found` without any search.
Refusing the call would have stopped every request on a network until the coordinators were upgraded. The ledger now drops such a preparation's bounds and refusal, and the request is searched.
