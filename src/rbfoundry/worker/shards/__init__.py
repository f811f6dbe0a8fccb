"""Sockets, clocks and processes for the machines of `rbfoundry.shard`."""
