# What the ledger decides

## The problem

A request passes through a coordinator, a worker, two checkers and a live run, and any of them can die between two
steps. If a coordinator closed requests after hearing of a winner, a crash between "saved" and "closed" would need its own
recovery, and a paused coordinator could hand out a protocol that had been disputed meanwhile.

## The choice: every decision is one command

The catalog is a deterministic application on the log. The command that offers a protocol compares the two checkers,
indexes the text, closes the requests that it answers, records who was given it, and queues its live run. Nobody else can
call a text proven. The coordinator is left with nothing that must survive it.

| Question | Options | Chosen, and why |
|---|---|---|
| What is leased? | Each assignment; a worker's life | A life. A lease for each assignment puts a log write in front of every dispatch, 500 of them for one request. Verdicts are facts about keys, so it does not matter which search made one |
| How do disputes reach old answers? | Rewrite them; ask at each read whether the proof stands | Ask. Nothing is rewritten, and a text that is proved again after a withdrawal returns to its old answers by itself. A ledger hit takes 4 to 5 ms through HTTP all the same |
| How does the learner forget? | Subtract the verdict; start again | Start again, under a new lineage. Subtracting would tie the policy to updates that can be undone. The price is a pass over the ledger for each dispute, and disputes should never happen |
| Who hears of a change? | Workers nudge the coordinator; coordinators hold a query in the ledger | The held query. The first design had nudges and a fallback poll, and a standby needed its own. With the query, both coordinators serve alike |
| How is the coordinator judged dead? | The standby pings it; it writes a pulse to the ledger | The pulse, compared inside the command that takes the lead. With pings, two coordinators that see the ledger but not each other would take turns for ever |
| Are tokens stored? | In the ledger; signed | Signed, with revocations stored. Stored tokens would make `status` need the quorum whose absence it must explain |

The first five were reasoned, not raced: the losing options were not built.

## What was wrong at first

- **Testing passes inside the log.** Balancing accounts needs the text parsed, and nine in ten of the search's verdicts are
  passes, where I had expected mostly failures. That cost 132 µs a verdict on all five replicas, a cap of 7,500 a second. The
  tests need no state, so they moved in front of the log.
- **A disputed winner blinded its search.** A searcher takes what it hands over as a bar to beat. If the ledger then refused
  it, the worker would skip every other protocol of that cost. The receipt now says whether the text stands.
- **Time could run out during an outage.** A request's clock ran while the ledger took no writes, so `none-found` could overtake
  a winner that was waiting to be saved. The clock now stops while the coordinator's own pulse is unsaved.
- **The learner was bound by the round trip.** With 500 simulated workers on a busy machine, the ledger saved about 9,000 verdicts a
  second, and the learner, at 18% of a core, fell behind by about 5,500 a second. It now has up to eight pages in flight.
