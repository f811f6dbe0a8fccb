"""The runtime that is deployed on controllers."""
