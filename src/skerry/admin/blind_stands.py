"""The risk by which an operator lets a stand load vehicles that can't tell which parcel they have got."""

from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from skerry.admin.site_folder import SiteFolder
from skerry.model.errors import BadInput
from skerry.model.node_names import Kind, NodeId, in_words, is_mirror, name_of
from skerry.model.real_hardware import Real
from skerry.runtime.config_files import InductFile, RobotFile, read_file
from skerry.site_plan import Draft, SignedPlan

BLIND_STAND = "blind-stand"
WHY_STANDS_ARE_BLIND = (
    "a stand can't tell which parcel a vehicle gets, so parcels that are put on it out of order read "
    "`delivered` in each other's chutes, and staff have to put each down before they submit it, with "
    "`placed`: set load_id_is_barcode for vehicles that read barcodes, or fit a head scanner"
)


def with_accepted_stands(draft: Draft, accepted: Collection[str]) -> Draft:
    if BLIND_STAND not in accepted:
        return draft
    equipment = replace(draft.settings.equipment, blind_stands=True)
    return draft._replace(settings=replace(draft.settings, equipment=equipment))


def why_a_stand_would_stop(folder: SiteFolder, signed: SignedPlan) -> str:
    """By the nodes' files in the folder. Empty if they show no stand that would refuse a vehicle."""
    plan = signed.plan
    nodes = () if plan.settings.equipment.blind_stands else plan.existing(Kind.ROBOT, Kind.INDUCT)
    is_real = plan.settings.equipment.declared is Real.VEHICLES
    blind = [node for node in nodes if not is_mirror(node) and _is_blind(node, folder.path, is_real)]
    stands, robots = ([node for node in blind if (node < Kind.INDUCT) is side] for side in (False, True))
    if not (stands and robots):
        return ""
    whom = f"by their files in this folder, {in_words(stands)} would load no parcel onto {in_words(robots)}"
    return f"{whom}, since {WHY_STANDS_ARE_BLIND}"


def _is_blind(node: NodeId, folder: Path, is_real: bool) -> bool:
    """Whether it has a belt with no driver, or a vehicle that reads no barcodes. On a site with real
    vehicles it does unless its file shows otherwise, since the true file may be only on its own machine."""
    with suppress(BadInput):
        if node >= Kind.INDUCT:
            return read_file(folder / f"{name_of(node)}.toml", InductFile).belt is None
        vehicle = read_file(folder / f"{name_of(node)}.toml", RobotFile).vehicle
        return (is_real or vehicle.get("kind") == "vda5050") and not vehicle.get("load_id_is_barcode")
    return is_real
