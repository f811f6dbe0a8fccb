"""A group's network, from a network file or from its controllers' sites and a table of links."""
