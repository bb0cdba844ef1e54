"""The operator's end of the exchange of plans: finds out which plan the stations hold, has the induct
stations agree on the next (`plan_vote.py`), and gives it to them.

It speaks on the wire as a peer would (`exchange.py`), so it reaches eject stations too, and needs no token.
It has no socket or clock. Each of its steps is a generator, which yields a `Round` of datagrams.
Its driver sends them, passes the replies to `answer` for `REPEAT_S`, and resumes it. On a real wire
both go through a `Challenger` (`challenge.py`), which keeps forged replies out.

The site's plan is the one that its stations run. Any other is *set aside*, and counts only in a command that
joins it. Each vote chooses what follows the stations' plan, even if a join gives that a later version.

The operator's computer may be slow. So a round goes only to the stations whose answers are lacking, most
voters get a ballot from other voters, and eject stations get a plan from the induct stations (`relay.py`).
"""

from collections import Counter
from collections.abc import Callable, Collection, Generator, Iterator, Mapping, Sequence
from functools import partial
from itertools import cycle
from math import ceil, inf, isqrt
from random import Random
from typing import NamedTuple, TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from skerry.model.errors import BadInput
from skerry.model.formats import PROTOCOL_LEVEL, ReleaseTooOld
from skerry.model.node_names import NOBODY, Kind, NodeId
from skerry.site_plan import transfer
from skerry.site_plan.plan_vote import PlanBallot, SignedBallot, majority
from skerry.site_plan.seal import PLAN_MARK
from skerry.site_plan.signed_plan import SignedPlan, SitePlan, level_of, read_body
from skerry.site_plan.succession import are_in_line, are_rivals, descends_from
from skerry.site_plan.transfer import Downloads, PlanStamp, Vote, VoterStamp

REPEAT_S = 0.2
SURVEY_S = 2.0
_BACKOFF_REPEATS_MAX = 6  # a command that meets a higher ballot waits up to this long, for the other to end
_FEW_STATIONS = 8  # the command itself gives a plan to so many
_RELAY_REPEATS = 5  # and to more, once the induct stations have passed it on to none for so long
_NO_BALLOT = PlanBallot(0, 0, b"")


class Round(NamedTuple):
    datagrams: Mapping[NodeId, Sequence[bytes]]
    is_over: Callable[[], bool] = bool  # the driver need not wait for the rest of `REPEAT_S`


T = TypeVar("T")
Exchanges = Generator[Round, None, T]


class Electorate(NamedTuple):
    voters: Collection[NodeId]
    needed: int

    def is_satisfied_by(self, votes: Collection[Vote], heads: Collection[bytes]) -> bool:
        """A station that has not caught up for a newest plan counts only if every voter has voted."""
        own = [vote for vote in votes if vote.node in self.voters]
        return len(own) == len(self.voters) or sum(vote.caught_up_for in heads for vote in own) >= self.needed


class _HeldVote(NamedTuple):
    """A station has held this vote without a restart, from before one request until it answered another."""

    first_request: int
    latest: Vote


class _Sources:
    """Where each voter is to fetch a ballot. If it is long and they are many, the command serves only a few,
    and the others fetch it from those. It serves all once that has got nobody further for a while."""

    def __init__(self, present: Collection[NodeId], ballot: PlanBallot) -> None:
        is_much = bool(ballot.body) and len(present) > _FEW_STATIONS
        first = set(sorted(present)[:: isqrt(len(present)) if is_much else 1])
        self._later = set(present) - first
        self._holders = self._in_vain = 0

    def next_round(self, voters: Sequence[NodeId], holders: Collection[NodeId]) -> dict[NodeId, NodeId]:
        """For each voter that is to be asked now, a holder, or NOBODY for the command."""
        self._in_vain, self._holders = self._in_vain + 1 if len(holders) == self._holders else 0, len(holders)
        self._later = self._later.difference(holders) if self._in_vain <= _RELAY_REPEATS else set()
        direct = {voter: NOBODY for voter in voters if voter not in self._later}
        return direct | dict(zip(sorted(self._later), cycle(holders)))


class Agreement(NamedTuple):
    chosen: SignedPlan | None  # perhaps another operator's; None if too few stations voted in time
    proposed: bool  # whether a station may have accepted this command's own plan


class Rollout:
    """What one command has learned from the stations, and its three steps: `survey`, `agree`, `spread`."""

    def __init__(self, local: SignedPlan) -> None:
        self.plans = {local.digest: local}
        """Those that the next plan must replace: the stations', and the operator's own unless set aside."""
        self.aside: dict[bytes, SignedPlan] = {}
        """The rivals that only the folder or robots hold. A join puts them into `plans` too."""
        self.stamps: dict[NodeId, PlanStamp] = {}
        """Each station's last answer."""
        self.unproven: dict[NodeId, PlanStamp] = {}
        """What was said in a station's name with no proof. It may be shown, and is never acted on."""
        self.local = local
        self._site = local.site
        self._heard_of: set[bytes] = set()  # digests; a station may forget one while it is fetched
        # This stamp names no plan, so that nobody asks for ours.
        self._question = transfer.encode(PlanStamp(local.site, NOBODY, 0, b"", "", is_reply=False))
        self._downloads = Downloads(lambda said: said.site == local.site)
        self._ballots: dict[bytes, SignedBallot] = {}
        self._votes: dict[bytes, dict[NodeId, _HeldVote]] = {}  # by the ballot's digest
        self._accepted: dict[NodeId, bytes] = {}  # the digest of each voter's last ballot with a plan
        self._requests = 0  # for votes, so far

    def answering(self) -> set[NodeId]:
        return {node for node, stamp in self.stamps.items() if stamp.digest in self.plans}

    def catching_up(self) -> set[NodeId]:
        return {node for node, stamp in self.stamps.items() if stamp.catching_up}

    def has_unfinished_change(self) -> bool:
        """Whether a station has accepted a plan that would follow the newest."""
        voters = (stamp for stamp in self.stamps.values() if isinstance(stamp, VoterStamp))
        return any(stamp.has_accepted and stamp.digest == self.heads()[0].digest for stamp in voters)

    def lacks_a_later_plan(self) -> bool:
        """Whether one has begun to come with a true seal, which shows that some station holds it."""
        seals = (said for said, _ in self._downloads.progress() if said.mark == PLAN_MARK)
        return any(said.version > max(one.version for one in self.plans.values()) for said in seals)

    def is_raising_the_level(self) -> bool:
        """Whether a station has accepted a plan that would raise the protocol level."""
        newest = self.heads()[0].plan
        later = (ballot for ballot in self._accepted_ballots().values() if ballot.version > newest.version)
        return any(level_of(ballot.body) > newest.protocol_level for ballot in later)

    def overtaken(self) -> list[bytes]:
        """The bodies of the plans that may have been chosen, and are rivals of the site's.

        A ballot has lost if a higher one for its version is known, or if a majority is known to lack it.
        """
        held, bases, found = self._accepted_ballots(), self.bases(), []
        known = sorted(signed.ballot for signed in self._ballots.values() if signed.ballot.body)
        winners = {ballot.version: ballot.body for ballot in known}
        for body in sorted({ballot.body for ballot in held.values()}.intersection(winners.values())):
            if level_of(body) > PROTOCOL_LEVEL:
                continue
            plan = read_body(body)
            voters = plan.existing(Kind.INDUCT).keys() & bases[0].plan.nodes.keys()
            lacking = [node for node in voters & held.keys() if held[node].body != body]
            if len(lacking) < majority(len(voters)) and not any(are_in_line(plan, one.plan) for one in bases):
                found.append(body)
        return found

    def must_join(self, signed: SignedPlan) -> None:
        """For a plan that was overtaken. No station is offered it, and the next plan has to replace it."""
        self.plans[signed.digest] = self.aside[signed.digest] = signed

    def uncalled(self, signed: SignedPlan) -> Sequence[NodeId]:
        """Some of the nodes that the roll call of this plan waits for. It is empty only on proof."""
        said = {
            node: stamp.uncalled
            for node, stamp in self.stamps.items()
            if isinstance(stamp, VoterStamp) and stamp.digest == signed.digest and stamp.uncalled is not None
        }
        if said:  # if several call, the earlier ones have yet to learn that they are retired
            return said[max(said)]
        inducts = list(signed.plan.existing(Kind.INDUCT))
        return [node for node in inducts if not self.runs(node, signed)] or inducts[:1]

    def promised_versions(self) -> dict[NodeId, int]:
        """A voter takes no ballot of a lower version than this."""
        return {node: stamp.promised for node, stamp in self.stamps.items() if isinstance(stamp, VoterStamp)}

    def heads(self) -> list[SignedPlan]:
        """Those of `plans` that no other replaces. More than one are rivals.

        They are in the order of `_newest`, but those that no station runs come last.
        """
        return sorted(self._newest(self.plans.values()), key=lambda signed: signed.digest in self.aside)

    def bases(self) -> list[SignedPlan]:
        """The heads as they would be if nothing that is set aside were joined."""
        return self._newest([signed for signed in self.plans.values() if signed.digest not in self.aside])

    def stations_plans(self) -> list[SignedPlan]:
        """The plans that stations have proved to run, and that no other station's replaces."""
        held = {stamp.digest for stamp in self.stamps.values()}
        return self._newest([signed for signed in self.plans.values() if signed.digest in held])

    def survey(self) -> Exchanges[None]:
        """Ends when every station has answered and its plans have been fetched, or once no piece of those has
        come for `SURVEY_S`. It changes nothing."""

        def is_complete() -> bool:
            stations = {node for one in self.heads() for node in one.plan.existing(Kind.INDUCT, Kind.EJECT)}
            return self.answering() >= stations and not (self._unfetched_rivals() or self._unheard_voters())

        for_ballots = transfer.encode(transfer.RequestBallots(self._site, 0))
        repeats, progress = iter(_repeats(SURVEY_S)), self._downloads.progress()
        while next(repeats, None) is not None:
            awaited = self._stations(Kind.INDUCT, Kind.EJECT) - (self.answering() - self.catching_up())
            datagrams = {station: [self._question] for station in sorted(awaited)}
            for station, rival in self._unfetched_rivals().items():
                datagrams.setdefault(station, []).append(transfer.encode(self._downloads.resume(rival)))
            for station in self._unheard_voters():
                datagrams.setdefault(station, []).append(for_ballots)
            yield Round(datagrams, is_complete)
            if is_complete():
                break
            if news := self._downloads.progress() - progress:  # a recording is news only once
                repeats, progress = iter(_repeats(SURVEY_S)), progress | news
        running = self.stations_plans()
        for signed in list(self.plans.values()) if running else ():
            if all(are_rivals(signed, theirs) for theirs in running):
                self.aside[signed.digest] = self.plans.pop(signed.digest)

    def agree(
        self,
        own: SignedPlan,
        electorates: Sequence[Electorate],
        key: Ed25519PrivateKey,
        random: Random,
        patience_s: float,
        check_other: Callable[[SitePlan, bool], None] = lambda _plan, _proposed: None,
    ) -> Exchanges[Agreement]:
        """Finds the one plan that comes next. `own` is given to nobody, with its signature, before.

        A station may have accepted another command's plan, which must then be proposed instead of `own`.
        `check_other` is first given that plan and `Agreement.proposed` so far, and may raise to stop it.
        """
        repeats, proposer, proposed = iter(_repeats(patience_s)), random.randbytes(16), False
        heads = {signed.digest for signed in self.heads()}
        voters = sorted(self._stations(Kind.INDUCT))
        present = self.answering().intersection(voters)

        if not electorates:  # the site is stopped
            return Agreement(own, True)
        bases = self.bases()
        promised = (version for version in self.promised_versions().values() if version <= own.version)
        version = max([*(base.version + 1 for base in bases), *promised])
        # A station that voted while on one of these would forget the vote that has replaced it.
        older = {one.digest for one in self.plans.values() if descends_from(bases[0].plan, one.plan)}
        # With this stamp a station that is behind catches up, and one that is ahead says so.
        stamp = transfer.encode(transfer.stamp_of(bases[0], NOBODY, is_reply=False))

        def released() -> SignedPlan | None:
            new = (signed for signed in self.heads() if signed.digest not in heads)
            return next((one for one in new for base in bases if descends_from(one.plan, base.plan)), None)

        def collect_votes(
            ballot: PlanBallot, needed: Sequence[Electorate]
        ) -> Exchanges[list[SignedBallot] | None]:
            """What its voters had accepted, once they are enough. None if it has lost, or time is up."""
            signed = SignedBallot.sign(ballot, key)
            self._ballots[signed.digest] = signed
            held, sources = self._votes.setdefault(signed.digest, {}), _Sources(present, ballot)

            def enough() -> list[Vote] | None:
                for votes in self._simultaneous_votes(signed.digest):
                    if all(electorate.is_satisfied_by(votes, heads) for electorate in needed):
                        return votes
                return None

            def is_over(asked: Collection[NodeId]) -> bool:
                """They all have the ballot, and either that is news or the votes are enough."""
                is_new = any(vote.first_request > self._requests for vote in held.values())
                return present.intersection(asked) <= held.keys() and (is_new or enough() is not None)

            while not (released() or self._highest(version) > ballot):
                if next(repeats, None) is None:
                    break
                self._requests += 1
                datagrams: dict[NodeId, Sequence[bytes]] = {}
                for voter, holder in sources.next_round(voters, held).items():
                    request = transfer.encode(transfer.RequestVote(signed.digest, self._requests, holder))
                    is_behind = voter in self.stamps and self.stamps[voter].digest in older
                    datagrams[voter] = (stamp,) if is_behind else (stamp, request)
                yield Round(datagrams, partial(is_over, datagrams))
                if (votes := enough()) is not None:
                    return [self._ballots[vote.accepted] for vote in votes if vote.accepted]
            return None

        while not released() and next(repeats, None) is not None:
            ballot = PlanBallot(version, self._highest(version).round + 1, proposer)
            # On a rival, fewer than a majority may have chosen a plan, since the others were said to be off.
            holders = self._with_accepted_plans(version) & present if len(bases) > 1 else set()
            found = yield from collect_votes(ballot, [*electorates, Electorate(holders, len(holders))])
            if found is not None:
                if not all(descends_from(own.plan, read_body(body)) for body in self.overtaken()):
                    return Agreement(None, proposed)  # it was accepted after the survey
                body = _to_complete(found, bases, self._highest_level()) or own.body
                needed = electorates
                if body != own.body:
                    check_other(theirs := read_body(body), proposed)
                    if not all(descends_from(theirs, base.plan) for base in bases):
                        needed = self._electorates_within_rivals(theirs, bases)
                proposed |= body == own.body
                if not needed or (yield from collect_votes(replace(ballot, body=body), needed)) is not None:
                    return Agreement(SignedPlan.sign_body(body, key), proposed)
            for _ in zip(range(random.randint(1, _BACKOFF_REPEATS_MAX)), repeats, strict=False):
                yield Round(dict.fromkeys(voters, (stamp,)))
        return Agreement(released(), proposed)

    def spread(self, signed: SignedPlan, patience_s: float) -> Exchanges[list[NodeId]]:
        """Returns the stations that have answered before, and still don't run this plan or a later one."""
        awaited = sorted(filter(signed.plan.has, self.answering()))
        self.plans[signed.digest] = signed
        offer = transfer.encode(transfer.stamp_of(signed, NOBODY, is_reply=False))
        relayed = signed.plan.existing(Kind.EJECT).keys() & awaited  # they are only asked if they have it
        in_vain = 0  # repeats, since the last of those got it

        def behind() -> list[NodeId]:
            return [node for node in awaited if not self.runs(node, signed)]

        for _ in _repeats(patience_s):
            lacking = {
                node for node in self._stations(Kind.INDUCT, Kind.EJECT) if not self.runs(node, signed)
            }
            in_vain, relayed = in_vain + 1 if relayed <= lacking else 0, relayed & lacking
            if len(relayed) <= _FEW_STATIONS or in_vain > _RELAY_REPEATS:
                relayed.clear()
            datagrams = {node: (self._question if node in relayed else offer,) for node in sorted(lacking)}
            yield Round(
                datagrams,
                lambda: all(
                    self.runs(node, signed) for node in signed.plan.existing(Kind.INDUCT, Kind.EJECT)
                ),
            )
            if not behind():
                break
        return behind()

    def runs(self, station: NodeId, signed: SignedPlan) -> bool:
        """Whether it has said that it holds this plan, or one that was made from it."""
        held = self.plans.get(self.stamps[station].digest) if station in self.stamps else None
        return held is not None and (held.digest == signed.digest or descends_from(held.plan, signed.plan))

    def answer(self, datagram: bytes, reply: Callable[[bytes], object]) -> None:
        if message := self._answer(transfer.decode(datagram)):
            reply(transfer.encode(message))

    def hear_unproven(self, stamp: PlanStamp, reply: Callable[[bytes], object]) -> None:
        """The plan that it names is fetched all the same, since only that plan may have the station's key."""
        if Kind.INDUCT <= stamp.node < NOBODY:
            self.unproven[stamp.node] = stamp
            if stamp.site == self._site and stamp.digest not in self.plans:
                reply(transfer.encode(self._downloads.resume(stamp.digest)))

    def _newest(self, plans: Collection[SignedPlan]) -> list[SignedPlan]:
        """Those that no other replaces. Of rivals, that of the most induct stations is first.

        The higher version only breaks a tie, since anybody who works apart from the site can run it up.
        """
        left = [one for one in plans if not any(descends_from(other.plan, one.plan) for other in plans)]
        if len(left) < 2:
            return left
        voters = Counter(stamp.digest for node, stamp in self.stamps.items() if node < Kind.EJECT)

        def voters_on_rivals(one: SignedPlan) -> int:
            return sum(voters[other.digest] for other in self.plans.values() if are_rivals(one, other))

        return sorted(left, key=lambda signed: (voters_on_rivals(signed), -signed.version, signed.digest))

    def _accepted_ballots(self) -> dict[NodeId, PlanBallot]:
        """Of the voters whose last answer is known whole. One that holds no plan has an empty ballot."""
        ballots = {digest: signed.ballot for digest, signed in self._ballots.items()} | {b"": _NO_BALLOT}
        return {node: ballots[digest] for node, digest in self._accepted.items() if digest in ballots}

    def _unheard_voters(self) -> list[NodeId]:
        """Those whose accepted ballots are yet to be fetched. None are while every ballot is settled."""
        voters = [stamp for stamp in self.stamps.values() if isinstance(stamp, VoterStamp)]
        if not any(stamp.has_accepted or stamp.is_overtaken for stamp in voters):
            return []
        return sorted({stamp.node for stamp in voters} - self._accepted_ballots().keys())

    def _highest_level(self) -> float:
        """The protocol level that every station which has answered can read."""
        return min(
            (stamp.highest_level for stamp in self.stamps.values() if stamp.highest_level), default=inf
        )

    def _with_accepted_plans(self, version: int) -> set[NodeId]:
        """The voters that have said that they hold one, and that can vote on this version."""
        voters = (stamp for stamp in self.stamps.values() if isinstance(stamp, VoterStamp))
        return {stamp.node for stamp in voters if stamp.has_accepted and stamp.promised <= version}

    def _electorates_within_rivals(self, plan: SitePlan, bases: Sequence[SignedPlan]) -> list[Electorate]:
        """Who must accept a plan that follows only some of the rivals. The others' stations would refuse it.

        If those that can take it are no majority, all of them must.
        """
        earlier = {digest for digest, signed in self.plans.items() if descends_from(plan, signed.plan)}
        able = {node for node, stamp in self.stamps.items() if stamp.digest in earlier}
        groups = (base.plan.existing(Kind.INDUCT).keys() for base in bases if base.digest in earlier)
        return [Electorate(voters & able, majority(len(voters))) for voters in groups if voters & able]

    def _unfetched_rivals(self) -> dict[NodeId, bytes]:
        """The digest of the one that each station has heard of by radio."""
        voters = (stamp for stamp in self.stamps.values() if isinstance(stamp, VoterStamp))
        fetched = {b"", *self.plans, *self.aside}
        return {stamp.node: stamp.rival for stamp in voters if stamp.rival not in fetched}

    def _keep(self, signed: SignedPlan) -> None:
        held = {stamp.digest for stamp in (*self.stamps.values(), *self.unproven.values())}
        self.aside.pop(signed.digest, None)
        (self.aside if signed.digest in self._heard_of - held else self.plans)[signed.digest] = signed

    def _stations(self, *kinds: Kind) -> set[NodeId]:
        return {node for signed in self.plans.values() for node in signed.plan.existing(*kinds)}

    def _answer(self, message: transfer.Message | None) -> transfer.Message | None:
        match message:
            case PlanStamp() if Kind.INDUCT <= message.node < NOBODY:
                self.stamps[message.node] = message
                if isinstance(message, VoterStamp):
                    self._heard_of.add(message.rival)
                if message.site == self._site and message.digest not in self.plans:
                    return self._downloads.resume(message.digest)
            case Vote() if Kind.INDUCT <= message.node < Kind.EJECT:  # any node's key can prove an answer
                self._note(message)
                for digest in (message.promised, message.accepted):
                    if digest and digest not in self._ballots:
                        return self._downloads.resume(digest)
            case transfer.FetchPiece() if message.digest in self.plans:
                return transfer.piece_of(self.plans[message.digest], message)
            case transfer.FetchPiece() if message.digest in self._ballots:
                return transfer.cut(self._ballots[message.digest].data, message)
            case transfer.Piece():
                if not isinstance(outcome := self._downloads.add(message), bytes):
                    return outcome
                if ballot := SignedBallot.read(outcome, self._site):
                    self._ballots[ballot.digest] = ballot
                else:
                    self._keep_if_sound(outcome)
        return None

    def _keep_if_sound(self, data: bytes) -> None:
        try:
            self._keep(SignedPlan.read(data, self._site))
        except ReleaseTooOld:  # or the stations would pass for silent, and the site for stopped
            raise
        except BadInput:
            pass

    def _note(self, vote: Vote) -> None:
        self._accepted[vote.node] = vote.accepted
        votes = self._votes.setdefault(vote.promised, {})
        held = votes.get(vote.node)
        if held is None or held.latest.incarnation != vote.incarnation:
            votes[vote.node] = _HeldVote(self._requests + 1, vote)
        elif vote.number > held.latest.number:
            votes[vote.node] = held._replace(latest=vote)

    def _simultaneous_votes(self, digest: bytes) -> Iterator[list[Vote]]:
        """For each request, the votes for this ballot that were all on disks when it was sent.

        Otherwise one station could vote, lose its disk, and catch up from others that vote only afterwards.
        """
        votes = self._votes.get(digest, {}).values()
        usable = [
            (first, vote) for first, vote in votes if not vote.accepted or vote.accepted in self._ballots
        ]
        for request in sorted({vote.number for _, vote in usable}):
            yield [vote for first, vote in usable if first <= request <= vote.number]

    def _highest(self, version: int) -> PlanBallot:
        ballots = (signed.ballot for signed in self._ballots.values() if signed.ballot.version == version)
        return max(ballots, default=PlanBallot(version, 0, b""))


def _to_complete(accepted: Collection[SignedBallot], bases: Collection[SignedPlan], level: float) -> bytes:
    """The plan of the highest ballot that follows one of the stations' plans.

    A plan above the `level` that stations read is given up, since they would refuse it for ever. It revokes
    nothing, and if its command has released it after all, it is a rival like any other.
    """
    for ballot in sorted(
        {one.ballot for one in accepted if level_of(one.ballot.body) <= level}, reverse=True
    ):
        if any(descends_from(read_body(ballot.body), base.plan) for base in bases):
            return ballot.body
    return b""


def _repeats(seconds: float) -> range:
    return range(max(1, ceil(seconds / REPEAT_S)))
