"""Transport, credentials and the calls between a cluster's processes."""
