# Judging the main job under faults

## The problem

Release 0.4.0 promises things that the recorded histories could not show. Listing the promises of the manual beside the judges gave these gaps.

| Promise | What the check did |
|---|---|
| An answer with default options waits for its live run | No client ever asked with default options. Runs were looked at only in the final reading, by which time they had all happened |
| `impossible`, `optimal` and `lower_bound` follow the theorems | The judge called the product's own `lower_bound`. No client asked for a uniform or mixed model, or for too few nodes or steps |
| No answer is dearer than the ledger held, or could get by resizing | Only the same size was compared, and only with what was known before the request was sent |
| An answer never changes | Only its keys were compared, and not its texts, costs or flags |
| The atlas | Nobody read it |
| A restore keeps answers, and serves no protocol unproved | Requests were compared by id |

## The choices

**Whose clock says what the ledger held?** A request carries the ledger's `finished` time, which would allow the sharpest comparison. But leaders' clocks
jump by a day in these runs, and a judge should not rest on the times of what it judges. So the clients' own clock is used. A protocol was held once any
client had been shown it, and an answer was written after the start of the last call that found its request open. That misses a race inside one poll of 0.2 s,
which `tests/catalog/test_requests.py` covers instead.

**What could the ledger get by resizing?** Calling `language/resize.py` would judge it by itself, and its proposals need not be correct. The judge uses
Lemma 5 alone, which is arithmetic: f+B+1 messages for each new node, and one more step. The lemma is silent on several models at once, on mixed models that
are not uniform, and on smaller groups, so those are compared only at their own size.

To see whether that is enough, a copy of the product was made to carry nothing (`carries` returned an empty list). Its searches still got the other sizes'
texts as seeds, and I expected them to hide the fault. They did not: one run with two faults gave 199 breaches among 92 answers, and every other promise held.
That plant is not among the tests, because it costs another whole run, and a tampered history checks the same line of the judge.

**A second table of theorems.** It is 20 lines, written from the table of `docs/bounds.md`. It agrees with `language/theorems.py` on every one or two models of up to
3 liars and 4 crashes, at 18 sizes and 7 limits on steps. This guards against a slip in the code, and not against a wrong proof. A wrong proof would show as a
re-checked protocol below a bound, which the judge also looks for.

## What it found

At first, no wrong, changed or dearer answer. Reading the workers' logs and the code beside the histories found four lesser faults, all fixed since:

- With two models, a pass under the first and a failure under the second were offered together, in two different texts. The ledger refused that, so the job counted as a crash and
  the failure was never saved. Of 40 resized texts for `byzantine:2` with `crash:3`, 8 pass under the first and fail under the second.
- A resized text that ran out of CPU time was tried again, with the same end.
- A protocol that broke the request's limit on steps could be marked `optimal`.
- Just after a restore, a request got 43@5 while 42@5 for its own cell still waited in a queue of 775 jobs.

A test that replicas agree whatever they cache had been deleted with one cache, while the catalog gained another. `tests/catalog/test_memory.py` replaces it. Leaving out
either of two invalidations fails five of its six seeds.

**The last run before the release broke promise 15.** A late change had let a closing request wait only for resized protocols that might beat its winner, to shorten waits on
500 workers. No winner was dearer, but 14 of 3,862 answers on 12 machines, and 8 of 920 on one, lacked a quicker point that Lemma 5 gives: 71@4 where 70@4 was to be had. The choice
was to promise only the winner, or to undo the change. It was undone, and both runs then held, with the same seeds, load and faults.

## Two faults of the check itself

**The final reading was serial.** On 12 machines a read takes about 12 ms, and the recorder made 7,400 of them one after another. It ran out of its 120 s, and the run was judged broken,
though every call was answered. My first guess was that two dead replicas had slowed the reads, but the median was the same before they died. Raising the patience would have weakened
the promise of recovery too, so the clients now read side by side.

**A false alarm on stale writes.** A writer sends an inconclusive verdict and then a conclusive one. Once, its lease ended between the two. The judge found the second under the key, matched
it to the first by its build, and reported a stale write saved. It now compares outcomes too, and a tampered history shows that it still sees the real fault.

## What is still not judged

- The withdrawn build is a writer's, so no answer is retracted by a withdrawal. One is [by a dispute](faults-that-missed.md).
- On separate machines a sharded check lasts about a second, and none of 87 was seen to meet a fault that was not aimed. Such a run needs faults that wait for one, and a list of them.
