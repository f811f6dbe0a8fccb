"""A controller as a process, with its pipes and its socket, and the client of that socket."""
