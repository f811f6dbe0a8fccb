"""The subcommands of `rbfoundry fleet`, and what they share."""
