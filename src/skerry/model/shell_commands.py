"""Commands that a message tells a person to paste into a shell. A user's text in one stays text."""

import shlex


def with_command(advice: str, command: str, barcode: str, most_chars: int) -> str:
    """The advice, and then the command between backticks, with the barcode as its last word.

    A command that was cut short, or that seems to end at a backtick in the barcode, would leave a quote open.
    Such a command has a placeholder, and the barcode follows it.
    """
    whole = f"{advice}`{command}{shlex.quote(barcode)}`"
    if len(whole) <= most_chars and "`" not in barcode:
        return whole
    return f"{advice}`{command}BARCODE` for {barcode.replace('`', '?')}"[:most_chars]
