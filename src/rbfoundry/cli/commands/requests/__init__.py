"""The commands for requests that the engineer does not wait for."""
