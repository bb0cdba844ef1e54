"""What is done to a site: random faults and changes under load, and stories that aim at one hard case each.

A story only acts. What it shows is for the checks to say, from the record.
"""

from audit.site.stories import (
    captures,
    clocks,
    delays,
    disks,
    failing_hardware,
    held_transfers,
    late_copies,
    operations,
    other_sites,
    outages,
    pruning,
    random_faults,
    reads,
    records,
    refusals,
    releases,
    shortages,
    slow_commits,
    small_sites,
    strangers,
    transfers,
    turnover,
    write_offs,
)
from audit.site.stories.stage import STORIES, Stage

# Importing a module enters its stories in STORIES.
__all__ = [
    "STORIES",
    "Stage",
    "captures",
    "clocks",
    "delays",
    "disks",
    "failing_hardware",
    "held_transfers",
    "late_copies",
    "operations",
    "other_sites",
    "outages",
    "pruning",
    "random_faults",
    "reads",
    "records",
    "refusals",
    "releases",
    "shortages",
    "slow_commits",
    "small_sites",
    "strangers",
    "transfers",
    "turnover",
    "write_offs",
]
