"""The two ways in which a command can fail without a promise being broken."""


class BadInput(Exception):
    """A file, option or request is wrong. The message names the place and what was expected."""


class RunFailed(Exception):
    """The run itself could not be carried out, so it says nothing about the promises."""
