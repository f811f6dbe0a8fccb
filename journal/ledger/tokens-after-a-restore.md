# Tokens after a restore

## The problem

A restored ledger has forgotten the revocations that came after its backup. The first remedy put the time of issue in each token, and refused those
older than the restore. That compares two machines' clocks: if the issuer's ran ahead, a revoked token opened the restored ledger.

## Options

| | Against |
|---|---|
| A margin for the clocks | No margin is enough, and new tokens are refused for as long as it lasts |
| New credentials with each restore | Every machine needs new files, in the middle of an outage |
| A mark in the credentials folder | The restore may run on a machine that has none, and forgetting to copy it fails open |
| **The token names the ledger's origin** | `rbfoundry token` must learn it |

The origin is drawn at random by the restore, so nothing issued earlier can name it. Two restores of one backup differ too.

We had turned this down because it seemed to need a running ledger. It does not. A local cluster's origin is in its folders, and any replica that is up
states it without a quorum. Only a restored ledger looks at the field, so on any other a token made from the credentials alone works as before.
On a restored one such a token is refused, with the options to add. That is the safe way to fail.

`tests/ledger/storage/test_restore.py` restores with a clock that is a day behind.
