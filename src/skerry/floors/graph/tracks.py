"""*Tracks*: the nodes and edges that one type of vehicle may use, with all that its orders have to say.

They are part of a site's signed plan, so a new field goes last and has a default. Positions are in metres,
and angles in radians, as in LIF and VDA 5050.
"""

from msgspec import Struct

from skerry.floors.ground import NOWHERE, Cell

Scalar = str | bool | int | float
ParameterValue = Scalar | tuple[Scalar, ...]


class _Record(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    pass


class Action(_Record, frozen=True):
    type: str
    blocking: str = "HARD"
    is_required: bool = False  # in every order that has its node or edge
    parameters: tuple[tuple[str, ParameterValue], ...] = ()


class Trajectory(_Record, frozen=True):
    """A NURBS curve."""

    degree: int
    knots: tuple[float, ...]  # from 0 to 1
    points: tuple[tuple[float, float, float], ...]  # x, y and weight

    @classmethod
    def through(cls, points: list[complex]) -> "Trajectory":
        """Straight from each to the next."""
        knots = (0.0, *(at / (len(points) - 1) for at in range(len(points))), 1.0)
        return cls(1, knots, tuple((point.real, point.imag, 1.0) for point in points))


class Node(_Record, frozen=True):
    id: str
    x: float
    y: float
    cell: Cell = NOWHERE
    map_id: str = ""
    level: str = ""
    theta: float | None = None  # the way in which a vehicle has to face here
    actions: tuple[Action, ...] = ()
    station: str = ""  # the id of the station that is served from here
    station_height_m: float | None = None
    is_gone: bool = False  # only an earlier plan had it


class Edge(_Record, frozen=True):
    id: str
    start: Cell
    end: Cell
    inner: tuple[Cell, ...] = ()  # in the order of driving. Edges that run along one line share them
    max_speed_m_s: float | None = None
    rotation_allowed: bool | None = None
    orientation: float | None = None
    orientation_type: str | None = None
    trajectory: Trajectory | None = None
    actions: tuple[Action, ...] = ()
    rotation_at_start: str = "BOTH"
    rotation_at_end: str = "BOTH"
    takes_empty: bool = True
    takes_loaded: bool = True
    max_rotation_speed: float | None = None
    min_height_m: float | None = None
    max_height_m: float | None = None
    is_gone: bool = False

    @property
    def cells(self) -> tuple[Cell, ...]:
        return self.start, *self.inner, self.end

    def takes(self, *, loaded: bool) -> bool:
        return self.takes_loaded if loaded else self.takes_empty


class Tracks(Struct, frozen=True, cache_hash=True):
    nodes: tuple[Node, ...]
    edges: tuple[Edge, ...]
    cells: int
    cell_m: float
    speed_m_s: float  # the vehicles' top speed, against which a limit makes an edge count as longer
