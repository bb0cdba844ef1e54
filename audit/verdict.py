"""What each check judged, and what it found."""

from collections import Counter
from dataclasses import dataclass, field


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

    def expect(self, check: str, kept: object, t: float, story: str, timed: bool = False) -> None:
        self.judged[check] += 1
        if not kept:
            self.findings.append(Finding(check, t, story, timed))
