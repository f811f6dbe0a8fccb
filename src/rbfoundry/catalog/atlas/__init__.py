"""What is proven: texts with their proofs, each problem's index and front, and how far its search has got."""
