"""An eject station: it consents to unloading, keeps receipts and voids tokens."""

from skerry.eject.station import Eject, EjectRules

__all__ = ["Eject", "EjectRules"]
