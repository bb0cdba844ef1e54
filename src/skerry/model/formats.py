"""The two numbers that say which releases of Skerry can work together.

A new *format* needs the whole site to be stopped and upgraded at once. Nodes of different formats don't talk,
and a release refuses a disk or a plan of a later format than its own. It opens those of earlier ones.

Releases after 0.5.0 keep its format, and change what is stored or sent by a new *protocol level*, which needs
no stop. A node reads every level up to its release's, and stores and sends only what belongs to the level
that its plan names. So a later release can be installed node by node, and taken back again, until
`skerry upgrade` raises the plan's level. From then on an earlier release refuses the plan and the disks.
CONTRIBUTING.md says how to add a level.
"""

from skerry import __version__
from skerry.model.errors import MustStop

FORMAT = 5
"""Of disks, plans, and every message on the wire, at the docks and on the radio."""

PROTOCOL_LEVEL = 2
"""The highest that this release knows. Raise it with any new field, kind of message or shared rule."""


class ReleaseTooOld(MustStop):
    """The site has gone on to a protocol level that this release doesn't know."""


def check_level(what: str, level: int) -> None:
    if level > PROTOCOL_LEVEL:
        raise ReleaseTooOld(
            f"{what} has protocol level {level}, and Skerry {__version__} reads only up to {PROTOCOL_LEVEL}. "
            "A level is never lowered: upgrade Skerry on this computer, and keep its files"
        )
