"""All that a driver in another package needs to import (docs/hardware.md)."""

from skerry.model.ports import UNKNOWN_PARCEL, Label
from skerry.runtime.config_files import Table as Settings
from skerry.runtime.drivers.parcel_counter import ParcelCounter
from skerry.runtime.drivers.plugins import Driver, Place
from skerry.transfer.hardware import UNKNOWN_LIFT, Aim, Lift, Pose

__all__ = [
    "UNKNOWN_LIFT",
    "UNKNOWN_PARCEL",
    "Aim",
    "Driver",
    "Label",
    "Lift",
    "ParcelCounter",
    "Place",
    "Pose",
    "Settings",
]
