"""Serves requests on networks by cutting them into tasks, each of which one worker does by itself."""
