# Which requests are refused at once

## The problem

A hopeless request holds workers until its time runs out, and tells the engineer only `none-found`. But a wrong
`impossible` is a wrong answer, so only a theorem may give one. The starting list had two: a budget below n-1, and
n <= 3B.

## Options

| Option | Budgets refused at n=16, `crash:3` | Verdict |
|---|---|---|
| The two starting theorems | below 15 | Safe, but 45 hopeless budgets (15 to 59) would each search for the full time. |
| The published crash bound (Tzeng and Siu) | below 54 | Proved for another model, and we had not read the proof. |
| Prove a bound in our own model | below 60 | Chosen. |

The proof is short because the language is monotone: with one value, no node ever sends a message that it does not send in the
fault-free run. So a node to which only f others write in that run can be cut off by failing exactly those f. Every
node but the origin therefore needs f+1 writers, which is (f+1)(n-1) messages: exactly the ring. The ring was first taken
for a record that might be beaten. It cannot be, so no search time should go to the three `crash:3` records.

## Wrong guesses

- "n <= 3B" is false for n = 2: with one liar there is one correct node, and it cannot disagree with itself. The
  theorem needs n >= 3.
- For mixed models the tempting n <= 3f is false (at n = 6, `byzantine:1,crash:1` has protocols). Redoing the partition argument with
  crashers that cannot lie gives n <= 3B + 2C.

- Testing each of a request's models alone is not enough. `crash:3` with `byzantine:2` at n = 7 passed both tests and then searched in vain, which a
  benchmark showed. The two steps of the partition argument may use different models, so n <= B + 2f rules out groups of 7 and 8. The search finds
  protocols at 9, so the bound is tight there.
- The same holds for the uniform bound. `crash:3,uniform` with `crash:5` at n = 8 searched in vain, as did 13 of 600 random shapes. They are
  ruled out by n <= u + f.

## Left out

Two steps against 2 liars at n = 7 is impossible in the literature, but that result counts rounds under lying, where
`steps` counts them under silence, and we did not redo the proof. Such a request gets `none-found`, which is never wrong.

## The check

No theorem rules out any of the 423 verified known answers at its own cost and steps
(`tests/language/test_advice.py`).
