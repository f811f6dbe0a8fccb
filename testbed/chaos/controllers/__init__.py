"""The same test for a group of controllers, each a `rbfoundry node` process seen through its two pipes."""
