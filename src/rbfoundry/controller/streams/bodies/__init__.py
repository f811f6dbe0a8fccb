"""How offers and the bodies of batches travel between members."""
