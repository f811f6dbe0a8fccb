"""Transport, credentials and the way to the ledger. Knows nothing of what the ledger stores."""
