"""The per-node search on a real network: where its walks start, how they go on, and what they hand over."""
