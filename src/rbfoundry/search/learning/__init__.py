"""What the search learns from the ledger: a library of proved protocols, adapted to each new goal."""
