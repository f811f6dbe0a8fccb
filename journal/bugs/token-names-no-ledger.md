# A token that is issued before the replicas run opens any later ledger

Status: fixed

Rank 2. Found by the testing of the ledger and the operator's tools.

**Promise.** A token that is issued with `RBFOUNDRY_REPLICAS` set names its ledger and opens no other (docs/deploy.md). The known issue covers only `--credentials` alone.

**How it shows.** `journal/bugs/scripts/operator7/token_names_no_ledger.py` at 3b2959cd. An operator's token is issued after `ledger format` and before the replicas start, and is later revoked.
A ledger that is formatted afterwards saves its requests.

**Cause.** If no replica answers, `_ask_origin` (cli/commands/cluster/token.py) gives an empty origin and the command succeeds. Its note says only that the token opens no restored ledger.

**Fix and test.** As for [any token that names no ledger](new-ledger-revives-tokens.md).
