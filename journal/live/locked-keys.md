# A passphrase for every key in a rollout

## The problem

A passphrase protected only the signing key. A stolen copy of a rollout held every controller's key bare, which is enough
to broadcast as any of them.

## Options

These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Delete each key once its controller has it | A failed device could not be replaced without a new epoch, and nothing knows when a copy has arrived |
| Encrypt under the passphrase | A new passphrase would rewrite thousands of files, and a crash would leave two passphrases in use |
| Encrypt under a key derived from the signing key | Chosen. A new passphrase changes one file |

## Decisions

- The public half stays readable, so a dry run finds the keys that members keep without any secret. A kept key is carried
  into the next epoch still encrypted.
- A file's bytes are encrypted, and not its fields. The pairwise keys of 0.5.0 and earlier therefore come back unchanged.
- Only `passphrase --remove` unlocks a folder. Signing with a bare copy of the key unlocks nothing.
- The status key is locked too. That costs a dry run its independence of the passphrase whenever it asks the controllers,
  so it takes an exported copy with `--status-key`.
