"""How a test shows a bug that is still open. docs/known-issues.md describes each, under the same number.

Such a test asserts the right behaviour and is expected to fail, but only at its verdict, `expect`.
Any other failure, such as an `assert` about its set-up, is a real one. Whoever fixes the bug takes the mark
away, and turns `expect` into `assert`.
"""

import pytest


class BugShows(Exception):
    """The set-up worked, and the system did the wrong thing."""


def known_issue(number: int, what: str, *, shows_in: str = "") -> pytest.MarkDecorator:
    """A marked test fails if it passes. A bug that depends on timing gives its measured rate instead."""
    return pytest.mark.xfail(strict=not shows_in, raises=BugShows, reason=f"bug {number}: {what}")


def expect(holds: object, otherwise: object) -> None:
    if not holds:
        raise BugShows(otherwise)
