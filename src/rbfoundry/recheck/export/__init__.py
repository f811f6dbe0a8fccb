"""Evidence for outsiders: a protocol as CNF, Promela and TLA+, in a folder that explains itself."""
