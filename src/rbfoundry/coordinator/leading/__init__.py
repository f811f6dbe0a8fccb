"""How a coordinator shows that it is alive, and when the standby takes over."""
