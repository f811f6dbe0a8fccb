"""The library of proven plans without names, and the ranker that places them on new networks."""
