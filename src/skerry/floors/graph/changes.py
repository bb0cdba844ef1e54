"""What differs between the tracks of two versions of a plan."""

from collections.abc import Iterator, Sequence

from skerry.floors.graph.tracks import Edge, Node, Tracks
from skerry.floors.ground import Cell

_NAMED = 8


def lost_cells(old: Tracks | None, new: Tracks | None) -> list[Cell]:
    """The cells of the old tracks that are not the same place in the new ones."""
    return sorted(cell for cell, _ in _places(old).items() - _places(new).items()) if old and new else []


def changes_of(old: Tracks, new: Tracks) -> Iterator[str]:
    yield from _changes("node", old.nodes, new.nodes)
    yield from _changes("edge", old.edges, new.edges)
    if old.speed_m_s != new.speed_m_s:
        yield f"set floor.lif.speed_m_s from {old.speed_m_s} to {new.speed_m_s}"


def _places(tracks: Tracks) -> dict[Cell, object]:
    ids = {node.cell: node.id for node in tracks.nodes}
    inner = {
        cell: frozenset((ids[edge.start], ids[edge.end])) for edge in tracks.edges for cell in edge.inner
    }
    return {**inner, **ids}


def _changes(kind: str, old: Sequence[Node | Edge], new: Sequence[Node | Edge]) -> Iterator[str]:
    was, now = ({one.id: one for one in records if not one.is_gone} for records in (old, new))
    changed = {name for name in was.keys() & now.keys() if was[name] != now[name]}
    for verb, names in (
        ("close", was.keys() - now.keys()),
        ("open", now.keys() - was.keys()),
        ("change", changed),
    ):
        if names:
            yield f"{verb} the {kind}{'s' * (len(names) > 1)} {listed(sorted(names))}"


def listed(ids: Sequence[str]) -> str:
    """For a message."""
    return ", ".join(map(repr, ids[:_NAMED])) + f" and {len(ids) - _NAMED:,} more" * (len(ids) > _NAMED)
