"""Opens CSV and xlsx files as sheets of text. Knows nothing of what the columns mean."""
