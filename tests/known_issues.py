"""How a test shows a bug that is still open. docs/known-issues.md describes each, under the same number.

Such a test asserts the right behaviour and is expected to fail, but only at its verdict, `expect`.
Any other failure, such as an `assert` about its set-up, is a real one. Whoever fixes the bug takes the mark
away, and turns `expect` into `assert`.
"""

import pytest


class BugShows(Exception):
    """The set-up worked, and the system did the wrong thing."""


def known_issue(number: int, what: str, *, strict: bool = True) -> pytest.MarkDecorator:
    """A strict mark fails a test that passes. Only a bug that depends on timing may do without that."""
    return pytest.mark.xfail(strict=strict, raises=BugShows, reason=f"bug {number}: {what}")


def expect(holds: object, otherwise: object) -> None:
    if not holds:
        raise BugShows(otherwise)
