"""What-if questions about groups on networks, and advice for those that cannot be served."""
