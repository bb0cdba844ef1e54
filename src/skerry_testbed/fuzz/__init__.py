"""The fuzzer: small random worlds on virtual time, each judged by the checker.

A seed gives a `random_scenario`: a floor, a radio, a load and faults. The `nemesis` adds power cuts between
any two effects, failing disks and bad links, and the `task_operator` cancels, hurries and drains. In half of
the seeds the site is also changed, by the `site_operator` or, with the commands' own code, the
`plan_command_operator`. Some other seeds have a `backup_operator` or a split wire.

`harsh_cases` has the seeds from 100,000,000 on. In those the `transfer_nemesis` strikes at
each step of a transfer, the `answer_witness` holds each answer against the earlier ones,
and the `drain_operator` drains robots. `disk_loss_limit` keeps lost disks within what the promises cover. A
`trial` runs one seed, and a `campaign` many.
"""

from skerry_testbed.fuzz.campaign import CampaignTotals, campaign
from skerry_testbed.fuzz.trial import Trial, run_trial

__all__ = ["CampaignTotals", "Trial", "campaign", "run_trial"]
