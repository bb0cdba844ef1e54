"""The links, ten times a second: on the panel for the emulator, and in the history as groups."""

import pickle

import numpy as np

from skerry.harness.stage import Stage
from skerry.history import Writer, events
from skerry.world.chronicle import Chronicle
from skerry.world.links import Links, Mesh
from skerry.world.physics import Physics

NAME = "floor"

_WITNESSES = 3  # so many machines record the whole floor, in case some lose their disks
_POSITIONS_S = 1.0
_DRIVEN_S = 5.0


class Survey:
    def __init__(self, stage: Stage, links: Links, physics: Physics, writer: Writer) -> None:
        radios = len(stage.cast.radios)
        self._stage = stage
        self._links = links
        self._physics = physics
        self._chronicle = Chronicle(stage.cast, writer)
        self._writer = writer
        self._witness: Chronicle | None = None
        self._homes = stage.homes[:radios]
        self._mine = self._homes == stage.machines.place
        self._audience = np.frombuffer(stage.panel.audience, np.uint64)[:radios]
        self._mesh: Mesh | None = None
        self._positions_s = self._driven_s = 0.0

    @property
    def groups(self) -> int:
        return int((self._mesh.groups() == np.arange(self._mine.size)).sum()) if self._mesh else 0

    def tick(self, now: float, rank: int) -> None:
        """`rank`: this machine's place among those in contact."""
        self._mesh = mesh = self._links.at(now)
        self._post(mesh)
        if rank < _WITNESSES:
            self._witness = self._witness or Chronicle(self._stage.cast, self._writer)
            self._witness.groups(mesh)
        elif self._witness:
            self._witness = None
            self._writer.write(events.Groups.of([]))
        if self._witness and now >= self._positions_s:
            self._positions_s = now - now % _POSITIONS_S + _POSITIONS_S
            self._chronicle.positions(self._physics, now)
        if now >= self._driven_s:
            self._driven_s = now - now % _DRIVEN_S + _DRIVEN_S
            self._chronicle.driven(self._physics, now)

    def _post(self, mesh: Mesh) -> None:
        near = self._mine[mesh.a] | self._mine[mesh.b]
        mesh = Mesh(mesh.a[near], mesh.b[near], mesh.loss[near], mesh.hears, mesh.running)
        starts, receivers, _ = mesh.by_sender  # cached, and so posted with it: no shard has to sort
        self._stage.panel.links.post(pickle.dumps(mesh))
        if self._stage.machines.count > 1:
            senders = np.repeat(np.arange(self._mine.size), np.diff(starts))
            far = ~self._mine[receivers]
            audience = np.zeros_like(self._audience)
            np.bitwise_or.at(audience, senders[far], np.uint64(1) << self._homes[receivers[far]])
            self._audience[:] = audience
