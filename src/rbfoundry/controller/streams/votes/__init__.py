"""Rule 4: the instances of the origins' protocols, and their votes."""
