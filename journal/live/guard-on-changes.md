# The guard on a rollout's changes

## The problem

Each apply was judged alone, against a group with no faults. On real processes, a renewal beside a dead controller stopped its group, and so did two replacements of keys with no copy-out between them.

## The design

`fleet/status/exposed.py` and `objections.py` apply three rules to what the controllers have just said.

1. From each epoch that the group may be running, all later certificates together must be one safe change.
2. A change that writes off a running controller's key must leave each open epoch within its faults. Its faults are its members that are down, and those whose keys are gone.
3. A change that does nothing to bring back a silent controller must leave a strong set without it in each open epoch. The silent and the added controllers together must be within the new epoch's faults. A new key, address or archive counts as bringing it back.

A controller is down if it is silent, or not up by its own word. `fleet status` counts such a gone key in its margin and shows `drift` at best, so that its `ok` means that the next change may come.

## Options that lost

They were compared by reasoning, and none was built.

- **Demand that all are up for any new key.** A dead controller could then never be replaced, and a group that survives two faults could not replace a stolen key beside one.
- **Count whom the peers call down.** A liar could then block the replacement of its own key, by accusing another.
- **Apply rule 1 to every open epoch.** It refuses the manual's repair, in which a dead controller is replaced and a removed one is written off in one certificate. Rule 2 lets that pass, since nobody who runs is stopped.
- **Let a renewal take the silent controllers' keys first.** The keys would then depend on who answered, and a proposal would be void whenever a controller came or went.

## What it costs

A stolen key cannot be replaced beside a dead controller of a group with no fault left, unless the operator passes `--offline` and accepts the stop. A group that needs all its members for a strong set takes no change beside a dead controller, except one that repairs or removes all the dead. `keys` asks no controller, so by hand the operator must still wait for each change.
