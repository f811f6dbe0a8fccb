"""The search on a network: where its lines start, how they go on, and what they hand over."""
