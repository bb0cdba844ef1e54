"""How old the tasks are of which a ledger has no trace left, so that their repeats can be told by their age.

A task is *forgotten* if its tombstone has been overwritten, or if a release before 0.3.0 pruned it and left
none. Its repeat has the same `scanned_at`, by a clock that may have a *lead* over the station's. So the
header keeps a bound on the leads of all the tasks that the ledger has saved.

A submission is *undated* if it has neither a `scanned_at` nor a position. A ledger that has forgotten a task
refuses those, so the header notes the last one, and operators are warned long before.
"""

from math import ceil, inf

from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import LedgerHeader

CLOCKS_DIFFER_S = 86_400
"""No lead is taken to be greater."""

_USUAL_LEAD_S = 30  # so much is always allowed for, and the bound rises by no less
_KEPT_BY_EARLIER_RELEASES_S = 60  # an outcome, before they pruned it
_NOTE_UNDATED_EVERY_S = 3600
_WARNS_OF_UNDATED_S = 86_400
_SECONDS_A_SET_BACK = 1 << 40  # above any Unix time that a clock can show
_NEVER = 1  # as a Unix time, since 0 is the default of earlier releases' headers


def first_note(ledger: Replica, wall: float) -> LedgerHeader:
    """What a new sequencer adds to the header. The first of this release notes what the earlier ones left."""
    if ledger.header.unmeasured_until:
        return LedgerHeader()
    has_pruned = ledger.header.horizon > 0
    return LedgerHeader(
        unmeasured_until=ceil(wall) if has_pruned or ledger.task_count else _NEVER,
        untraced_until=ceil(wall) * (has_pruned and not ledger.index.tombstones.page_count),
    )


def note_lead(ledger: Replica, lead_s: float) -> None:
    """Call it before a task is saved. The header goes with its row, to every disk."""
    beyond_s = min(ceil(lead_s), CLOCKS_DIFFER_S) - _USUAL_LEAD_S
    if beyond_s > ledger.header.scan_lead_s:
        ledger.write_header(LedgerHeader(scan_lead_s=beyond_s + _USUAL_LEAD_S))


def note_undated(ledger: Replica, wall: float) -> None:
    """A header only grows, so the note also counts how often the clock has gone back."""
    set_backs, undated_at = divmod(ledger.header.undated_at, _SECONDS_A_SET_BACK)
    if abs(wall - undated_at) >= _NOTE_UNDATED_EVERY_S and ledger.can_write:
        set_backs += wall < undated_at
        ledger.write_header(LedgerHeader(undated_at=set_backs * _SECONDS_A_SET_BACK + int(wall)))


def gets_undated(ledger: Replica, wall: float) -> bool:
    """The warning ends a day after the last undated submission."""
    undated_at = ledger.header.undated_at % _SECONDS_A_SET_BACK
    return undated_at > 0 and abs(wall - undated_at) < _WARNS_OF_UNDATED_S


def share_until_forgetting(ledger: Replica) -> float:
    """How many tasks it has pruned, as a share of those that it can remember. 1 once it has forgotten any."""
    return 1.0 if ledger.header.untraced_until else ledger.index.tombstones.share_used


def forgotten_until(ledger: Replica, wall: float) -> float:
    """No forgotten task was saved after this Unix time."""
    untraced_until = (ledger.header.untraced_until or -inf) - _KEPT_BY_EARLIER_RELEASES_S
    return max(untraced_until, ledger.index.tombstones.dropped_until(wall))


def latest_forgotten_scan(ledger: Replica, wall: float) -> float:
    """Returns the latest `scanned_at` that a forgotten task can have had.

    Where that refuses no recent scan, it allows for any lead.
    """
    header = ledger.header
    lead_s = min(_USUAL_LEAD_S + header.scan_lead_s, CLOCKS_DIFFER_S)
    any_lead_until = max(header.unmeasured_until, wall - 2 * CLOCKS_DIFFER_S)
    # The releases that left no tombstones took no `scanned_at` either.
    dropped_until = ledger.index.tombstones.dropped_until(wall)
    with_any_lead = min(dropped_until, any_lead_until) + CLOCKS_DIFFER_S
    return max(forgotten_until(ledger, wall) + _USUAL_LEAD_S, dropped_until + lead_s, with_any_lead)
