"""The commands that set up, run and query controllers."""
