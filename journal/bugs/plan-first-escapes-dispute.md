# A plan stays verified when its protocol is disputed, if the plan was proved first

Status: open

Rank 1. Found by the testing of the fixes for requests.

**How it showed.** One file is offered on a network of five under `byzantine:1`, and then for n=5 under the same model. The protocol's key is disputed, by a planted audit finding. The plan's key stays `verified`.

**Cause.** `plans.offer` ties a plan only to twins that are already verified. Nothing ties them when the twin is verified later.
