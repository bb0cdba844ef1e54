"""A Python client for a whole hub, on the induct stations' HTTP API. docs/client.md is its guide.

`transport` sends requests and repeats those whose result is unknown. `api` has the typed calls, which return
the `records`. `outcomes` joins the stations' streams of outcomes into one. `survey` joins what the stations
have heard of robots and eject stations, and `problems` says what is wrong in that picture.
"""

from skerry.client.api import Client, Found
from skerry.client.outcomes import Outcome
from skerry.client.problems import Problem
from skerry.client.records import Eject, FloorPlan, Place, Robot, Station, Task
from skerry.client.survey import HubStatus
from skerry.client.transport import Full, Refused, Reply, Unknown

__all__ = [
    "Client",
    "Eject",
    "FloorPlan",
    "Found",
    "Full",
    "HubStatus",
    "Outcome",
    "Place",
    "Problem",
    "Refused",
    "Reply",
    "Robot",
    "Station",
    "Task",
    "Unknown",
]
