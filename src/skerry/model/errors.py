"""The ways in which a command can fail without a promise being broken."""

from collections.abc import Iterator
from contextlib import contextmanager


class BadInput(Exception):
    """A file, option or request is wrong. The message names the place and what was expected."""


class MustStop(BadInput):
    """This node may not run as it was set up. The message names the difference and the remedy."""


class RunFailed(Exception):
    """The run itself could not be carried out, so it says nothing about the promises."""


@contextmanager
def as_bad_input(what: str, *errors: type[Exception], briefly: bool = False) -> Iterator[None]:
    """Turns these errors into `BadInput`, as "what: the error". `briefly` leaves out an `OSError`'s path."""
    try:
        yield
    except errors as error:
        reason = error.strerror if briefly and isinstance(error, OSError) else error
        raise BadInput(f"{what}: {reason}") from None
