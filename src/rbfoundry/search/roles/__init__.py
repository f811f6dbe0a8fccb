"""The search over protocols of a few roles. It gives the first answers, and the starts for `nodes`."""
