"""What is done to a site: random faults and changes under load, and stories that aim at one hard case each.

A story only acts. What it shows is for the checks to say, from the record.
"""

from audit.site.stories import (
    captures,
    clocks,
    disks,
    late_copies,
    operations,
    other_sites,
    outages,
    random_faults,
    reads,
    records,
    refusals,
    shortages,
    slow_commits,
    strangers,
    transfers,
)
from audit.site.stories.stage import STORIES, Stage

# Importing a module enters its stories in STORIES.
__all__ = [
    "STORIES",
    "Stage",
    "captures",
    "clocks",
    "disks",
    "late_copies",
    "operations",
    "other_sites",
    "outages",
    "random_faults",
    "reads",
    "records",
    "refusals",
    "shortages",
    "slow_commits",
    "strangers",
    "transfers",
]
