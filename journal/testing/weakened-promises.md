# Pages that disagreed, and promises that 0.8.0 weakened

A review of 0.8.0 listed 19 places where the documents contradicted each other, and 27 promises that were weaker than in 0.7.0. Each was read again against the documents of 0.11.0.

## Contradictions

| Outcome | Subjects |
|---|---|
| The product changed, so both pages now hold | A confirmed broadcast is never `late` (Z4). A study is never lost (Z11) |
| The vaguer page now says what the exact one does | `missed` (Z1, Z2), changes and gone keys (Z3), versions (Z5), when a fault ends (Z6), recovery by itself (Z7), full disks (Z9), jobs that are given up (Z10), files' results (Z12), `f` in a plan (Z13), old rollouts (Z14), the first start (Z15), advice (Z19) |
| Listed once, as known issues | Z16 and Z17 |
| The manual is right, and the original specification older | `unfinished` live runs, and resizing under `--time 0` (Z18) |
| **Still open** | The ranker's fit uses BLAS, so two processors can differ in a weight's last digit, though the same verdicts should give the same policy (Z8). Elementwise operations in a fixed order would end that |

## Weakened promises

| Outcome | Promises |
|---|---|
| Restored in 0.9.0 to 0.11.0 | The order of confirmed broadcasts (Y2), delivery under `uniform` (part of Y6), alarms after many starts (Y13), slow proofs (part of Y20), the learner's tables (part of Y24), and the speed of fleets on 32 cores (part of Y27) |
| The changelog has the cost and the step | Y1, Y3 to Y5, Y8 to Y12, Y14, Y16 to Y18, Y20 to Y23, and Y24 to Y26 |
| Stated in the manual, but not in the changelog | What binds earlier epochs and removed members (Y6, Y7), the bound on frames and a rival certificate's alarm (Y15), and which records are never deleted (Y19) |
