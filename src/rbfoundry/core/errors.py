"""The errors that a user can cause, as opposed to bugs."""


class InputError(ValueError):
    """Bad input. The message gives the value, the place and what was expected, and is shown as it is."""


class ClusterStopped(InputError):
    """The local cluster ended under a command. The input was good, so the command exits with 1."""
