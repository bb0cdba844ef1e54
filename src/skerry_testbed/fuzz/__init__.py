"""The fuzzer: small random worlds on virtual time, each judged by the checker.

A seed gives a `random_scenario` (floor, radio, load, faults), `nemesis` (power cuts between any two effects,
failing disks, bad lines) and an `task_operator` (cancels, priorities, drains). Half of the seeds also have a
`site_operator`, who changes the site, or `command_operator`, which do so with the commands' own code. Some of
the rest have a `wire_split`. `disk_loss_limit` keeps the loss of disks within what the promises cover. A
`trial` runs one seed, and a `campaign` many.
"""

from skerry_testbed.fuzz.campaign import CampaignTotals, campaign
from skerry_testbed.fuzz.trial import Trial, run_trial

__all__ = ["CampaignTotals", "Trial", "campaign", "run_trial"]
