"""Steers the searches of sizes, each over many workers, and the idle work on their atlas."""
