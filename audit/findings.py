"""What each check judged, and what it found."""

from collections import Counter
from dataclasses import dataclass, field

CHECKS = (
    "1 an outcome stays",
    "1 at the right eject",
    "1 cancelled is true",
    "1 delivered is true",
    "1 ends in an outcome",
    "1 mirrors answer reads",
    "1 never lost",
    "1 not given up while fetchable",
    "1 one outcome",
    "1 overdue before given up",
    "1 unconfirmed only without evidence",
    "1 undeliverable is true",
    "2 a token is used once",
    "2 one pickup",
    "2 to the robot named",
    "3 agreement in 2 s",
    "3 frozen views are identical",
    "4 merge in 5 s",
    "5 a restart renews no forgotten claim",
    "5 lease",
    "5 no client is shown a dead claimant",
    "6 429 has Retry-After",
    "6 429 is never picked up",
    "6 429 only when full",
    "6 a dead station stops no other",
    "6 no belt is over its queue",
    "6 no needless 503",
    "6 no request is dropped",
    "api 201 only once",
    "api 409 to a cancel is too late",
    "api 409, 401 and 422",
    "api a redirect holds",
    "api a repeat is saved",
    "api contents stay",
    "api errors are problems, none a 500",
    "api picked_up is true",
    "api picked_up stays",
    "api the list misses none",
    "api the stream misses none",
)
FLOOR_CHECKS = (
    "7 no long stand",
    "7 no two hold one cell",
    "7 not given up for traffic",
    "8 a closed chute keeps no carrier",
    "8 a drain is pending until stored",
    "8 no unloading at a drained chute",
    "8 no unloading at a full chute",
    "8 requirements are met",
    "8 the outcome names its one chute",
)
"""Most of these have something to judge only with solid robots, lists of chutes or capabilities."""


@dataclass(frozen=True)
class Finding:
    check: str
    t: float
    story: str
    timed: bool  # the promise has a deadline, which a starved machine can make any system miss


@dataclass
class Verdict:
    judged: Counter[str] = field(default_factory=Counter)
    findings: list[Finding] = field(default_factory=list)

    @property
    def idle(self) -> list[str]:
        """The checks of any scenario that had nothing to judge."""
        return [check for check in CHECKS if not self.judged[check]]

    def expect(self, check: str, kept: object, t: float, story: str, timed: bool = False) -> None:
        assert check in FLOOR_CHECKS or check in CHECKS, check
        self.judged[check] += 1
        if not kept:
            self.findings.append(Finding(check, t, story, timed))
