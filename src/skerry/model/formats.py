"""The two numbers that say which releases of Skerry can work together.

A new *format* needs the whole site to be stopped and upgraded at once. Nodes of different formats don't talk,
and a release refuses a disk or a plan of a later format than its own. It opens those of earlier ones.

A new *protocol level* needs no stop. The site's plan names a level, and no node stores or sends anything that
belongs to a higher one. So a later release of the same format can be installed node by node, and its new
fields and messages come into use once a plan raises the level. A release refuses a plan above its own level.
"""

FORMAT = 5
"""Of disks, plans, and every message on the wire, at the docks and on the radio."""

PROTOCOL_LEVEL = 1
"""The highest that this release knows. Raise it with any new field, kind of message or shared rule."""
