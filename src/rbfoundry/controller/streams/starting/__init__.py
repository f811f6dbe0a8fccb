"""What a member does after a start: it opens a stream, hears its peers, and comes `up`."""
