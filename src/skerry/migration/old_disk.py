"""What a step of the migration works on."""

import re
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

from msgspec import DecodeError, msgpack

from skerry.model.node_names import NodeId

LEDGER_METADATA = r"\d+/"
LEDGER_ROWS = r"\d+/.+"
"""Patterns of keys on an induct station's state disk. The number is the id of the ledger's own station."""


@dataclass(frozen=True, slots=True)
class OldDisk:
    node: NodeId
    holds: str  # "state", "belt" or "deck"
    entries: dict[str, bytes]  # a copy, which the step changes
    state: Mapping[str, bytes] = field(default_factory=dict)  # beside a belt or deck: the node's state disk

    def read(self, keys: str) -> Iterator[tuple[str, Any]]:
        """The entries whose whole keys match this pattern, as plain lists and dictionaries.

        One that can't be decoded is skipped. It stays as it is, for its reader to find as it always would.
        """
        for key in [key for key in self.entries if re.fullmatch(keys, key, re.DOTALL)]:
            try:
                value = msgpack.decode(self.entries[key])
            except (DecodeError, UnicodeDecodeError):
                continue
            yield key, value

    def write(self, key: str, value: object) -> None:
        self.entries[key] = msgpack.encode(value)
