"""The one form in which the API and the commands take a time. It leaves no zone or hour to be guessed."""

import re

_RFC_3339 = re.compile(r"\d{4}-\d\d-\d\d[Tt ]\d\d:\d\d:\d\d(\.\d+)?([Zz]|[+-]\d\d:[0-5]\d)", re.ASCII)


def checked_time(value: object) -> str:
    """It raises `ValueError` for anything else."""
    if not (isinstance(value, str) and _RFC_3339.fullmatch(value)):
        raise ValueError(
            "expected an RFC 3339 time, such as 2030-01-31T17:00:00Z or 2030-01-31 18:00:00+01:00"
        )
    if not 1970 <= int(value[:4]) < 9999:
        raise ValueError("expected a year from 1970 to 9998")
    return value
