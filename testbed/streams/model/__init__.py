"""Exhaustive models of the controller's rules for small groups. They share no code with the machine."""
