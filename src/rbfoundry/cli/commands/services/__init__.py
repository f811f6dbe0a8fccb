"""The commands that each run one of a cluster's services."""
