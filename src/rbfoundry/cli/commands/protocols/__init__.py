"""The commands that find and check protocols."""
