"""The learned policy that every search loads, the notes that searches take, and the training on them."""
