"""A Python client for a whole hub, on the induct stations' HTTP API. docs/client.md is its guide.

`transport` sends requests and repeats those whose result is unknown, as `replies` judges it. `api` has the
typed calls, which return the records of `skerry.api_schema`. `outcome_stream` joins the stations' streams of
outcomes into one. `search` finds a barcode, `batches` sends many writes at once, and `sort_plan` reads which
chutes serve each destination. `status_poller` joins what the stations have heard of robots and eject
stations, and `site_problems` says what is wrong in that picture. `causes` and `shared_faults` group those
problems into `alarms`. `cutoffs` lists the parcels at risk, and raises a destination's priority.
`orders` finds out which robots have heard a pause, and `waits` which robot stands in whose way.
"""

from skerry.api_schema import (
    Evacuation,
    FleetOrders,
    FloorPlan,
    GoneTask,
    Place,
    StandStop,
    Station,
    Task,
    TourStop,
)
from skerry.client.alarms import Alarm
from skerry.client.api import Client
from skerry.client.batches import Redirection, Submission
from skerry.client.cursor_file import CursorFile
from skerry.client.cutoffs import AtRisk, Raised
from skerry.client.orders import Heard
from skerry.client.outcome_stream import Outcome
from skerry.client.replies import Full, Gap, Gone, Refused, Reply, Unknown
from skerry.client.search import Found
from skerry.client.site_problems import Eject, Problem, Robot
from skerry.client.sort_plan import Destination, SortPlan
from skerry.client.status_poller import HubStatus

__all__ = [
    "Alarm",
    "AtRisk",
    "Client",
    "CursorFile",
    "Destination",
    "Eject",
    "Evacuation",
    "FleetOrders",
    "FloorPlan",
    "Found",
    "Full",
    "Gap",
    "Gone",
    "GoneTask",
    "Heard",
    "HubStatus",
    "Outcome",
    "Place",
    "Problem",
    "Raised",
    "Redirection",
    "Refused",
    "Reply",
    "Robot",
    "SortPlan",
    "StandStop",
    "Station",
    "Submission",
    "Task",
    "TourStop",
    "Unknown",
]
