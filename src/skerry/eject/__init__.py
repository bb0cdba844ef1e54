"""An eject station: it consents to unloading, keeps receipts and voids tokens."""

from skerry.eject.node import EjectConfig, EjectNode

__all__ = ["EjectConfig", "EjectNode"]
