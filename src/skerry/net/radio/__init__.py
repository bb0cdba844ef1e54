"""Radio frames that are known to be ours and known to be fresh, whatever strategy fills them."""

from skerry.net.radio.transceiver import Transceiver

__all__ = ["Transceiver"]
