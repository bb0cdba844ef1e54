"""An induct station's settings. Every station of a site has the same."""

from msgspec import Struct

from skerry.wire import Mirrors


class InductRules(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    mirrors: Mirrors
    queue: int = 16
    retention_s: float = 1800.0
