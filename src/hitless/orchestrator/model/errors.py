"""The errors of an operator's command."""


class RefusedError(Exception):
    """The command does not fit the current state, and had no effect."""


class NotFoundError(RefusedError):
    pass
