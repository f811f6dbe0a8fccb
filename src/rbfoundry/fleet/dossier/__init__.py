"""The signed page with the evidence for every group."""
