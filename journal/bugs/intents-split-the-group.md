# A Byzantine member's intents kept restarted members from connecting

- **Found by:** A review of the rule, and an independent test on real processes.
- **How it showed:** After 3 MB of intents, every member that restarted lost each connection at once, and no alarm was delivered.
- **Cause:** Intents did not count towards a peer's limit of batches in a slot. A start then made an intent of its own for each batch, and those overflowed the link's queue.
- **Fix:** Intents count as votes do, are made only for votes, are owed as notes and not as bytes, and are ignored where no votes are saved.
- **Test:** `a_liar_fills_one_instance_with_intents`.
