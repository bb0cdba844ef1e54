"""A site on which stations are written off while they run behind a cut, and all that its clients are told."""

from collections import defaultdict

from skerry.model.task_id import barcode_of
from skerry.model.tasks import OUTCOMES, StatusCode, TaskRequest, TaskResponse
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.ledger.test_changed_sites import cut, retire

ROBOT = 0
_NOT_DELIVERED = {"cancelled", "carrier_lost", "induct_retired", "eject_down", "no_robot"}


def in_a_word(answer: TaskResponse) -> str:
    """A 410 for a pruned task says what a read of its row would."""
    if told := answer.status or answer.gone:
        return told.reason or told.state.value
    return answer.code.name


def read(site: FakeSite, at: int, barcode: str) -> str:
    return in_a_word(site.ask(at, "read", HOME, barcode))


class WriteOff:
    """The tasks are `HOME`'s, which is among the `far` stations if `owner_is_far`. The robot is off."""

    def __init__(self, stations: int = 6, far: int = 4, *, owner_is_far: bool = True, **config) -> None:
        self.site = site = FakeSite(stations, late=[ROBOT], trip_m=60, **config)
        self.far = site.inducts[:far] if owner_is_far else site.inducts[stations - far :]
        self.near = [station for station in site.inducts if station not in self.far]
        self.told: dict[str, list[str]] = defaultdict(list)
        self._newer: set[str] = set()  # saved in the new volume, which the old one can't know of
        self._cursor, self._streamed = 0, {}
        site.run(1)

    def ask(self, at: int, verb: str, barcode: str) -> str:
        arguments = {"submit": (TaskRequest(barcode, EJECT),), "read": (HOME, barcode)}.get(verb, (barcode,))
        word = in_a_word(self.site.ask(at, verb, *arguments))
        if not (word == "NOT_FOUND" and barcode in self._newer and self._is_in_the_old_volume(at)):
            self.told[barcode].append(word)
        if verb == "submit" and word == "waiting" and not self._is_in_the_old_volume(at):
            self._newer.add(barcode)
        return word

    def _is_in_the_old_volume(self, station: int) -> bool:
        replica = self.site.nodes[station]._ledgers.replicas.get(HOME)
        return not (replica and replica.installed.volume)

    def save(self, barcode: str) -> str:
        return self.ask(HOME, "submit", barcode)

    def cancel(self, barcode: str) -> str:
        return self.ask(HOME, "cancel", barcode)

    def read(self, barcode: str) -> str:
        return self.ask(self.near[0], "read", barcode)

    def read_everywhere(self) -> None:
        """Barcodes that have only been refused are left out: a later submission may save those."""
        site = self.site
        asked = [(barcode, at) for barcode in self.told for at in filter(site.running, site.inducts)]
        answers = [site.send(at, "read", HOME, barcode) for barcode, at in asked]
        is_old = {at: self._is_in_the_old_volume(at) for _, at in asked}
        site.run(2.5, until=lambda: all(answers))
        for (barcode, at), answer in zip(asked, answers, strict=True):
            word = in_a_word(answer[0]) if answer else "UNAVAILABLE"
            if not (word == "NOT_FOUND" and barcode in self._newer and is_old[at]):
                self.told[barcode].append(word)

    def pick_up(self) -> None:
        """The robot then stands still with the parcel."""
        self.site.start(ROBOT)
        self.site.run(20, until=lambda: self.site.handovers)
        self.site.run(1)
        self.site.pause(ROBOT)

    def cut(self) -> None:
        self.site.parted.clear()
        cut(self.site, self.far)

    def write_off(self) -> None:
        for station in self.far:
            assert retire(self.site, station, self.near[0], accept_loss=True).code is StatusCode.OK
        self.site.run(10)

    def confirm_plan(self) -> None:
        """In place of a keeper that is behind the cut, and so can't store the write-off."""
        for station in self.near:
            self.site.confirm_plan(station)

    def new_disk_joins_the_written_off(self, station: int) -> None:
        """It knows of no write-off, and an operator confirms the plan in place of its keepers."""
        self.site.crash(station, "empty")
        self.site.parted.clear()
        cut(self.site, [*self.far, station])
        self.site.parted |= {frozenset((station, eject)) for eject in self.site.floor.eject_ids}
        self.site.start(station)
        self.site.run(10)
        self.site.confirm_plan(station)

    def heal(self, for_s: float = 20) -> None:
        self.site.parted.clear()
        self.site.run(for_s)

    def accept_loss(self) -> None:
        for station in self.near:
            assert self.site.ask(station, "accept_loss").code is StatusCode.OK

    def follow_stream(self) -> dict[str, str]:
        """The last word on each barcode, for a client that starts again only when it is told of a gap."""
        for station in filter(self.site.running, self.near):
            listing = self.site.get(station, "outcomes", self._cursor, 1000, induct=HOME)
            if listing.code is StatusCode.GONE:
                assert self.site.counts["ledger_pruned"], "a gap in the stream, though nothing was pruned"
                listing = self.site.get(station, "outcomes", 0, 1000, induct=HOME)
            for one in listing.outcomes:
                self._cursor, status = one.cursor, one.status
                word = self._streamed[status.task_request.barcode] = status.reason or status.state.value
                self.told[status.task_request.barcode].append(word)
        return self._streamed

    def check(self) -> None:
        """No two answers contradict each other, nor any the world. `unconfirmed` contradicts nothing."""
        site = self.site
        for barcode, words in self.told.items():
            said, story = set(words), f"{barcode}: {list(dict.fromkeys(words))}"
            final = said & {"delivered", *_NOT_DELIVERED}
            shown = said & {"waiting", "claimed", "picked_up", "unconfirmed", *final}
            pickups = [task for _, task, _, _ in site.handovers if barcode_of(task) == barcode]
            assert len(final) <= 1, f"two outcomes for {story}"
            assert not (shown and said & {"NOT_FOUND", "FULL"}), f"both denied and shown: {story}"
            assert len(pickups) <= 1, f"a second pickup of {story}"
            assert not ("cancelled" in said and pickups), f"cancelled, and picked up: {story}"
            assert not (said & _NOT_DELIVERED and barcode in site.delivered), f"yet delivered: {story}"
            assert "delivered" not in said or barcode in site.delivered, f"never delivered: {story}"

    def check_stream(self) -> None:
        """It has told of every outcome that can be read."""
        streamed = self.follow_stream()
        for barcode in list(self.told):
            status = self.site.ask(self.near[0], "read", HOME, barcode).status
            if status and status.state in OUTCOMES:
                assert streamed.get(barcode) == (status.reason or status.state.value), (
                    f"not streamed: {status}"
                )
