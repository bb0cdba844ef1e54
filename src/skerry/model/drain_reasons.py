"""The *reason* for a drain is an operator's own text. Skerry keeps it and shows it, and never acts on it."""

from unicodedata import category

REASON_BYTES = 120

_JOINERS = "\u200c\u200d"  # some scripts are not written without them


def check_reason(text: str) -> str:
    """Raises `ValueError`. A control character could forge a line of `skerry status`, or turn one round."""
    is_plain = all(char.isprintable() or category(char) == "Zs" or char in _JOINERS for char in text)
    if not is_plain or len(text.encode()) > REASON_BYTES:
        raise ValueError(f"expected one line of printable text, of at most {REASON_BYTES} bytes")
    return text.strip()
