"""The world server: one machine's copy of the physics, behind its nodes' vehicle, dock, belt and chute.

Whatever is decided here goes through `_publish`, and whatever any machine decided through `_learn`, so a lone
machine and one of many differ only in whether there is a `Company` to tell. A fact is on its way to other
machines before the node that caused it has its answer.
"""

import math
import select
import signal
import socket
import time

from msgspec.structs import replace

from skerry.harness import calls, notes, scribe, survey
from skerry.harness.annals import Entry, Mark, Parting, pack, unpack
from skerry.harness.children import Channel, await_data, obituary
from skerry.harness.company import Company
from skerry.harness.nursery import Birth, Signal, Stilled
from skerry.harness.roster import Roster
from skerry.harness.stage import Stage
from skerry.harness.strikes import Strikes, own_serial
from skerry.harness.switchboard import Switchboard
from skerry.history import events
from skerry.hub.errors import RunFailed
from skerry.hub.names import Kind, NodeId, kind_of, name_of
from skerry.world.chronicle import Chronicle
from skerry.world.facts import Admitted, Fact, Hit
from skerry.world.links import TICK_S, Links
from skerry.world.load import Load
from skerry.world.physics import Physics

_BOOT_S = 300.0
_TIDINGS_S = 0.5
_REPORT_GRID_S = 0.01  # vehicles' reports are sent together, up to this late and never early
_RESTART_S = 5.0
_WAKE_MARGIN_S = 0.1
_FOR_CONDUCTOR = (events.Submit, events.Ack, events.Refuse, events.Outcome, Admitted, Hit, Parting)


class Keeper:
    def __init__(
        self, stage: Stage, load: Load, conductor: socket.socket, nurseries: dict[bool, socket.socket]
    ) -> None:
        """`nurseries`: by whether it is the one for induct stations."""
        machines = stage.machines
        self._stage = stage
        self._panel = stage.panel
        self._mine = frozenset(stage.mine)
        self._now = stage.panel.true_clock()
        self._conductor: Channel[notes.ToKeeper] = Channel(conductor, notes.ToKeeper)
        self._nurseries = {inducts: Channel[Stilled](sock, Stilled) for inducts, sock in nurseries.items()}
        self._physics = Physics(stage.cast, self._decided, self._mine)
        self._links = Links(stage.cast)
        self._strikes = Strikes(self._physics, load, self._claims, machines.place, machines.count)
        self._board = Switchboard(stage.keeper_address, self._serve, self._on_hello)
        self._replaying = False
        self._struck: set[NodeId] = set()
        self._tick_s = self._tidings_s = 0.0

        self._company = Company(stage, self._pass_docked) if machines.count > 1 else None
        if self._company:
            self._company.find_run(self._wait_for)
        self._roster = Roster(stage.mine, self._physics.health, self._order, self._publish)
        writer = stage.writer(scribe.NAME)
        self._scribe = scribe.Scribe(writer)
        Chronicle(stage.cast, writer).start(
            stage.strategy.name, "up" if stage.endless else "run", stage.induct_rules
        )
        self._writer = stage.writer(
            f"{survey.NAME}-{self._company.stream:08x}" if self._company else survey.NAME
        )
        self._survey = survey.Survey(stage, self._links, self._physics, self._writer)

    def serve(self) -> None:
        """Until the conductor goes."""
        self._boot()
        self._begin()
        poll = select.poll()
        sources = (self._board, self._conductor, *self._nurseries.values(), self._company)
        for source in filter(None, sources):
            poll.register(source.fileno(), select.POLLIN)
        while True:
            ready = {fd for fd, _ in poll.poll(max(0.0, 1000 * (self._due_s - self._now())))}
            if self._company:
                self._keep_company(self._company, has_news=self._company.fileno() in ready)
            if self._board.fileno() in ready:
                self._board.attend()
            for nursery in self._nurseries.values():
                for stilled in nursery.drain() if nursery.fileno() in ready else ():
                    self._on_stilled(stilled)
            try:
                for note in self._conductor.drain() if self._conductor.fileno() in ready else ():
                    self._on_note(note)
            except EOFError:
                break
            self._do_what_is_due()
        for nursery in self._nurseries.values():
            nursery.close()
        if self._company:
            self._company.leave()
        self._survey.finish()

    @property
    def _due_s(self) -> float:
        reports_s = math.ceil(min(self._physics.next_s, self._tick_s) / _REPORT_GRID_S) * _REPORT_GRID_S
        pulse_s = self._company.pulse_due_s if self._company else math.inf
        return min(self._tick_s, reports_s, self._strikes.next_s, pulse_s)

    # Starting.

    def _boot(self) -> None:
        deadline = time.monotonic() + _BOOT_S
        while self._board.waiting < len(self._mine):
            if time.monotonic() > deadline:
                raise RunFailed(f"only {self._board.waiting} of {len(self._mine)} nodes have started")
            self._wait_for(f"{len(self._mine) - self._board.waiting} nodes to start")
            if self._company:
                self._company.idle()
            await_data(self._board.fileno(), 0.02)
            self._board.attend()

    def _wait_for(self, what: str) -> None:
        self._conductor.send(notes.Waiting(what))
        for nursery in self._nurseries.values():
            nursery.flush()
            for stilled in nursery.drain():
                if stilled.exit_code is not None:
                    raise RunFailed(obituary(name_of(stilled.node), self._stage.logs, stilled.exit_code))

    def _begin(self) -> None:
        company, mine = self._company, self._stage.mine
        if company:
            self._replaying = True
            for entry in company.join(self._wait_for):
                self._learn(entry)
            self._replaying = False
        else:
            self._panel.origin[0], self._panel.start_unix[0] = time.monotonic(), time.time()
        if company and company.lost_at is not None:
            self._outage(Hit(company.lost_at, own_serial(), "crash", tuple(mine), disk=company.disk))
            for node in mine:
                self._publish(events.Down(node, "crash", company.disk, t=company.lost_at))
                if self._physics.health.running(node):
                    self._publish(events.Up(node, t=self._now()))
        self._roster.align(mine, self._now())
        self._panel.serving[0] = True
        for node in self._stage.mine:
            self._on_hello(node)

    def _on_hello(self, node: NodeId) -> None:
        released = self._panel.serving[0] and self._roster.runs(node) and self._board.release(node)
        if released and kind_of(node) is Kind.ROBOT:
            self._board.tell(node, self._physics.state(node, self._now()))

    # What happens.

    def _decided(self, fact: Fact) -> None:
        # A replay makes the physics decide again what the annals already hold.
        if not self._replaying:
            self._links.apply(fact)
            self._note(fact)
            if self._company:
                self._company.publish(fact)

    def _publish(self, entry: Entry) -> None:
        if self._company:
            self._company.publish(entry)
        self._learn(entry)

    def _learn(self, entry: Entry) -> None:
        self._note(entry)
        if not isinstance(entry, events.Event | Mark):
            self._apply(entry)

    def _note(self, entry: Entry) -> None:
        self._scribe.write(entry)
        if isinstance(entry, _FOR_CONDUCTOR):
            self._conductor.queue(notes.Told(pack(entry)))

    def _apply(self, fact: Fact) -> None:
        self._links.apply(fact)
        self._physics.apply(fact)
        if isinstance(fact, Hit):
            self._struck.update(self._mine.intersection(fact.nodes))
            self._tick_s = 0.0

    def _outage(self, hit: Hit) -> None:
        """This whole machine was down, from the hit's time until now: its robots stopped where they were."""
        self._publish(hit)
        self._publish(replace(hit, t=self._now(), on=False))

    def _do_what_is_due(self) -> None:
        now = self._now()
        if now >= min(self._tick_s, self._strikes.next_s):
            for hit in self._strikes.due(now, first=not self._rank):
                self._publish(hit)
        if self._struck:
            self._enforce(now)
        for robot, state in self._physics.reports(now):
            self._board.tell(robot, state)
        if now >= self._tick_s:
            self._tick_s = now - now % TICK_S + TICK_S
            self._survey.tick(now, self._rank)
            self._conductor.flush()
            for nursery in self._nurseries.values():
                nursery.flush()
        if now >= self._tidings_s:
            self._tidings_s = now + _TIDINGS_S
            running = len(self._stage.cast.nodes) - len(self._physics.health.down)
            quiet = self._strikes.over and not self._physics.carriers()
            groups = self._survey.groups or (self._company.groups() if self._company else 0)
            self._conductor.send(notes.Tidings(running, groups, quiet))
        if self._company:
            self._company.push_urgent()

    def _enforce(self, now: float) -> None:
        struck, self._struck = sorted(self._struck), set()
        self._roster.align(struck, now)
        for node in struck:
            place = self._stage.cast.place[node]
            self._panel.unplugged[place] = not self._physics.health.wired(node)
            self._panel.jump_s[place] = self._physics.health.jump_s(node)
            self._on_hello(node)

    def _keep_company(self, company: Company, *, has_news: bool) -> None:
        if (since := company.paused_since()) is not None:
            for node in self._roster.running():
                self._publish(events.Down(node, "pause", t=since))
                # The nodes woke when we did, and some of them will have had a processor first.
                self._publish(events.Up(node, t=self._now() - _WAKE_MARGIN_S))
            self._outage(Hit(since, own_serial(), "pause", tuple(self._stage.mine)))
        for entry in company.news() if has_news else ():
            self._learn(entry)
        if (now := self._now()) >= company.pulse_due_s:
            for hit in company.absences(now):
                self._apply(hit)
                self._writer.write(events.Apart(hit.nodes, hit.on))
            if (error_s := company.pulse(now, self._survey.groups)) is not None:
                self._writer.write(events.Clock(0.0, error_s))
        company.pass_on_docked()

    # Who calls.

    def _serve(self, node: NodeId, call: calls.Call) -> object:
        physics, now = self._physics, self._now()
        answer: object = None
        match call:
            case calls.Say(to=to):
                if physics.docked(min(node, to), max(node, to), now) and physics.health.running(to):
                    if self._company and to not in self._mine:
                        self._company.dock(to, call.message)
                    else:
                        self._pass_docked(to, call.message)
            case calls.Drive():
                physics.drive(node, call.goal, now)
            case calls.Reject():
                physics.reject(node, call.task, now)
            case calls.Admit():
                physics.admit(call.label, now)
                answer = True
            case calls.Divert():
                physics.divert(node, call.task, now)
                answer = True
            case calls.Scan():
                answer = physics.scan(node)
            case calls.HandOver():
                answer = physics.hand_over(node, call.task, call.robot, call.token, now)
            case calls.Take():
                answer = physics.take(node, call.task, call.robot, now)
            case calls.Name() if self._company:
                self._company.publish(events.Lot(node, call.lot, call.task, t=call.t))
        if self._company and answer is not None:
            self._company.push_urgent()
        return answer

    def _pass_docked(self, to: NodeId, message: bytes) -> None:
        # What a vehicle does is plain to its robot before any word of it can come.
        for robot, state in self._physics.reports(self._now()):
            self._board.tell(robot, state)
        if self._physics.health.running(to):
            self._board.tell(to, message)

    @property
    def _rank(self) -> int:
        return self._company.rank if self._company else 0

    def _claims(self, robot: NodeId) -> bool:
        if self._company and robot not in self._mine:
            return self._company.claims(robot)
        return bool(self._panel.claiming[robot])

    def _order(self, order: Birth | Signal) -> None:
        self._nurseries[kind_of(order.node) is Kind.INDUCT].send(order)

    def _on_stilled(self, stilled: Stilled) -> None:
        self._board.hear_out(stilled.node)
        now = self._now()
        if self._roster.on_stilled(stilled, now):
            self._on_hello(stilled.node)
        elif self._stage.endless and stilled.exit_code in (-signal.SIGKILL, -signal.SIGTERM):
            # Somebody is trying out the fleet with `kill`. Do as a site's supervisor would.
            self._publish(Hit(now, own_serial(), "crash", (stilled.node,), until_s=now + _RESTART_S))
        else:
            raise RunFailed(obituary(name_of(stilled.node), self._stage.logs, stilled.exit_code or 0))

    def _on_note(self, note: notes.ToKeeper) -> None:
        now = self._now()
        if isinstance(note, notes.Told):
            for entry, _ in unpack(note.entry):
                self._publish(entry)
            return
        hit: Hit | None
        if isinstance(note, notes.Strike):
            hit = self._strikes.ask(note.fault, note.nodes, now)
        else:
            hits = (hit for hit in self._strikes.in_force() if hit.serial == note.serial)
            hit = next((replace(hit, t=now, on=False) for hit in hits), None)
        if hit:
            self._publish(hit)
            self._enforce(now)
        self._conductor.send(notes.Struck(hit))
