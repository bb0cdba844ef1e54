"""The scenarios and maps that are installed with the package."""

from pathlib import Path

SCENARIOS = (Path(__file__).parents[1] / "scenarios").resolve()
"""In a checkout this is a link to the top folder `scenarios`; a wheel holds a copy."""


def shipped_scenarios() -> dict[str, Path]:
    """By the name that the commands take: `small`, or `other/shed`."""
    paths = [*sorted(SCENARIOS.glob("*.toml")), *sorted(SCENARIOS.glob("*/*.toml"))]
    return {path.relative_to(SCENARIOS).with_suffix("").as_posix(): path for path in paths}


def find_scenario(given: Path) -> Path:
    """A file of that name comes first, and then the shipped scenario of that name."""
    return given if given.is_file() else shipped_scenarios().get(given.as_posix(), given)
