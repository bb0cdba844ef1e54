"""A real station takes in many messages before it steps, and a fake one steps after each. These don't."""

from collections.abc import Callable
from functools import partial
from typing import Any

import pytest
from msgspec import msgpack

from skerry.ledger.quorum import can_commit
from skerry.ledger.replica import Replica
from skerry.ledger.replication import Replication
from skerry.ledger.storage import LedgerStorage
from skerry.model.ledger_rows import Row
from skerry.model.node_names import NodeId
from skerry.model.tasks import TaskRequest
from skerry.net.authenticated_channel import Channel
from skerry.net.wire.replication import Purpose, Replicate
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.ledger.random_faults import RandomFaults


class Batches(RandomFaults):
    """On top of the other faults, stations put their steps off, and their disks fail for a while."""

    def __init__(self, seed: int, patch: pytest.MonkeyPatch) -> None:
        super().__init__(seed)
        self.site.run(2)
        self._put_off: set[NodeId] = set()
        self._written: set[tuple[NodeId, bytes]] = set()
        send, count, flush = Channel.send, Replication._count, LedgerStorage.flush

        def holders_of(row: Row) -> list[NodeId]:
            value = msgpack.encode(row)
            return [node for node in self.site.inducts if (node, value) in self._written]

        def send_if_written(wire: Any, to: NodeId, message: object) -> None:
            if isinstance(message, Replicate):
                for row in message.rows:
                    # A replica that has written a later value may announce one that a quorum has written.
                    ledger = self.site.nodes[wire._me]._ledgers.replicas[message.owner]
                    values = [row]
                    if message.purpose is Purpose.COMMITTED and can_commit(
                        ledger.generation, holders_of(row)
                    ):
                        values.append(row.join(ledger.rows[row.task]))
                    assert any(wire._me in holders_of(one) for one in values), "sent before it was written"
            send(wire, to, message)

        def count_if_written(replication: Replication, task: str, now: float) -> None:
            count(replication, task, now)
            if task not in replication._pending and (row := replication._storage.rows.get(task)):
                assert can_commit(replication.generation, holders_of(row)), "committed before it was written"

        def flush_and_note(storage: LedgerStorage, *others: LedgerStorage) -> bool:
            disk: Any = storage._disk
            before, is_written = disk.table, flush(storage, *others)
            if is_written and disk.table is not before:
                self._written |= {(disk.node, value) for value in disk.table.values()}
            self.site.counts["shared a commit" if is_written else "shared a failure"] += bool(others)
            return is_written

        patch.setattr(self.site, "call", self._call)
        patch.setattr(Channel, "send", send_if_written)
        patch.setattr(Replication, "_count", count_if_written)
        patch.setattr(LedgerStorage, "flush", flush_and_note)

    def _call(self, node: NodeId, action: Callable[[Any, float], object] | None = None) -> None:
        site = self.site
        if action and node in site.inducts and site.running(node):
            action(site.nodes[node], site.now + site._origins[node])
            if node not in self._put_off:
                self._put_off.add(node)
                site.at(site.now + self.rng.choice((0, 0.002, 0.002, 0.06)), partial(self._step, node))
        elif action or node not in self._put_off:
            FakeSite.call(site, node, action)

    def _step(self, node: NodeId) -> None:
        self._put_off.remove(node)
        self.site.call(node)

    def _submit(self) -> None:
        super()._submit()
        self.site.send(HOME + 1, "submit", TaskRequest(f"q{self.submitted}", EJECT))

    def _back_up(self) -> None:
        super()._back_up()
        if self.rng.random() < 0.3:
            disk = self.site.hardware[self.rng.choice(self.site.inducts)]
            disk.failing = self.rng.choice(("written", "unwritten"))
            self.site.at(self.site.now + self._a_while_s(), partial(setattr, disk, "failing", ""))
            self.calm_since = self.site.now


def test_no_row_is_sent_or_committed_before_it_is_on_the_disk(monkeypatch: pytest.MonkeyPatch) -> None:
    """Seeds are run until one has had a disk fail in a commit that several ledgers shared."""
    for seed in range(20):
        with monkeypatch.context() as patch:
            counts = Batches(seed, patch).run()
        assert counts["outcomes"] and counts["shared a commit"]
        if counts["shared a failure"]:
            return
    pytest.fail("no shared commit has failed")


def test_an_answer_that_does_not_wait_for_the_disk_is_caught(monkeypatch: pytest.MonkeyPatch) -> None:
    def acknowledge(replica: Replica, now: float) -> None:
        while replica._taken:
            replication, sender, message = replica._taken.pop(0)
            replication.acknowledge(sender, message, now)

    ordeal = Batches(0, monkeypatch)
    monkeypatch.setattr(Replica, "acknowledge", acknowledge)
    with pytest.raises(AssertionError, match="before it was written"):
        ordeal.run()
