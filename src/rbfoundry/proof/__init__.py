"""When a verdict counts as a proof, and in `trusted.json` the list of trusted code."""
