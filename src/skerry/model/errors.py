"""The ways in which a command can fail without a promise being broken."""


class BadInput(Exception):
    """A file, option or request is wrong. The message names the place and what was expected."""


class MustStop(BadInput):
    """This node may not run as it was set up. The message names the difference and the remedy."""


class RunFailed(Exception):
    """The run itself could not be carried out, so it says nothing about the promises."""
