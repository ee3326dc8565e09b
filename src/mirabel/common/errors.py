"""The two kinds of error that a command reports as one line, without a traceback."""


class OperationError(Exception):
    """A valid operation failed. The command exits with status 1."""


class InputError(Exception):
    """An argument or input file is invalid. The command exits with status 2."""
