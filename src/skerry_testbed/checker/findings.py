"""What the checker says: for each promise, how much it judged and what it found."""

from bisect import insort

from msgspec import Struct

EXAMPLES = 1000
"""Far more than are ever shown, so that those which the fuzzer sets aside can't crowd another out."""


class Violation(Struct, frozen=True):
    promise: int
    clause: str  # a short name that tests and the fuzzer can match
    t: float
    task: str | None
    story: str

    def __str__(self) -> str:
        task = f"{self.task}: " if self.task else ""
        return f"promise {self.promise} ({self.clause}) at {self.t:.3f} s: {task}{self.story}"


class Finding(Struct):
    promise: int
    title: str
    judged: dict[str, int]  # how many of what; the first is the promise's main matter
    not_judged: str = ""  # what was left out, and why
    broken: int = 0
    violations: list[Violation] = []

    def add(self, clause: str, t: float, task: str | None, story: str) -> None:
        self.broken += 1
        insort(self.violations, Violation(self.promise, clause, float(t), task, story), key=lambda one: one.t)
        del self.violations[EXAMPLES:]

    @property
    def status(self) -> str:
        if self.broken:
            return "BROKEN"
        return "kept" if any(self.judged.values()) else "not judged"


class Judgement(Struct, frozen=True):
    findings: list[Finding]

    @property
    def kept(self) -> bool:
        return not any(finding.broken for finding in self.findings)

    @property
    def violations(self) -> list[Violation]:
        found = [violation for finding in self.findings for violation in finding.violations]
        return sorted(found, key=lambda violation: violation.t)
