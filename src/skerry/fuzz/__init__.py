"""The fuzzer: small random worlds on virtual time, each judged by the checker.

A seed gives a `case` (floor, radio, load, faults), `gremlins` (power cuts between any two effects, failing
disks, bad lines) and an `operator` (cancels, priorities, drains). Half of the seeds also have a
`site_operator`, who changes the site, or `plan_commands`, which do so with the commands' own code. Some of
the rest have a `wire_split`. `bound` keeps the loss of disks within what the promises cover.
A `trial` runs one seed, and a `campaign` many.
"""

from skerry.fuzz.campaign import Tally, campaign
from skerry.fuzz.trial import Trial, run_trial

__all__ = ["Tally", "Trial", "campaign", "run_trial"]
