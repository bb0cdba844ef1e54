"""What the audit takes from a scenario file: the size of the hall, its chutes and its capabilities."""

import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Self


@dataclass(frozen=True)
class Hall:
    robots: int
    ejects: int
    per_destination: int
    oversize_share: float  # of the robots

    @classmethod
    def read(cls, path: Path) -> Self:
        scenario = tomllib.loads(path.read_text())
        floor, fleet = scenario.get("floor", {}), scenario.get("fleet", {})
        across, down = floor.get("tile", [1, 1])
        on_map = (path.parent / floor.get("map", "hallbrook.map")).read_text().count("S")
        robots = fleet.get("robots", 600)
        return cls(
            robots,
            floor.get("ejects", on_map) * across * down,
            scenario.get("chutes", {}).get("per_destination", 1),
            fleet.get("oversize_share", 0.0),
        )

    def others(self, eject: str) -> tuple[str, ...]:
        """The other chutes of its destination, by the rule of scenarios/FORMAT.md."""
        own, destinations = int(eject.removeprefix("eject-")), self.ejects // self.per_destination
        numbers = range(own % destinations, destinations * self.per_destination, destinations)
        return tuple(f"eject-{number}" for number in numbers if number != own)
