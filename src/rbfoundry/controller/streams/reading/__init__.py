"""What a member has delivered, as the events that its programs read."""
