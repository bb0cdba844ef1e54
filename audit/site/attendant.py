"""The person at the first-in, first-out stands, which stop after each cancel, diversion or doubt."""

from audit.site.clients import Writer, send
from audit.site.warehouse import Warehouse


def attend(warehouse: Warehouse) -> None:
    """These sites have no real parcels, so the head is the waiting one that was saved first."""
    site, writer = warehouse.site, Writer(warehouse)
    while not warehouse.over.wait(0.3):
        for station in site.running("induct"):
            if stopped := send(site, station, "GET", "/v1/station", timeout=1)[1].get("stand_stop"):
                waiting = send(site, station, "GET", "/v1/tasks?state=waiting", timeout=1)[1].get("tasks", ())
                first: dict[str, str] = min(waiting, key=lambda task: task["saved_at"] or "", default={})
                word = {"stop": stopped["stop"], "head": first.get("id")}
                request = {"station": station, "method": "POST", "path": "/v1/station/head", "body": word}
                writer.insist(request, patience=1)
