"""A line is one plan under improvement by one of the three engines. All three take and give shapes."""
