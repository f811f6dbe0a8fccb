"""The `chaos` commands."""
