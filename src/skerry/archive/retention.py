"""When an archive may delete a task. A deletion can't be undone, so no wall clock can bring one forward.

The archive's *age* is the time that its computers' uptimes show to have passed. The table `clock_offsets`
says what the hub's clock showed at each age. A task is old only if it was archived before the time that the
clock showed when the archive was younger by the whole period. A wrong date therefore deletes nothing, and
time in which the computer was off doesn't count.
"""

import sqlite3
import time

DAY_MS = 86_400_000
USUAL_KEEP_MS = 120 * DAY_MS
DELETED_AT_ONCE = 2000

_STEP_MS_MAX = DAY_MS  # the file may have moved to a computer that has been up for longer
_SAME_OFFSET_MS = 60_000

_DELETE_OLD = """
    DELETE FROM tasks WHERE rowid IN (
        SELECT rowid FROM tasks WHERE at_ms < :oldest AND archived_ms < :oldest
        UNION ALL SELECT rowid FROM tasks WHERE at_ms > :far_ahead AND archived_ms < :oldest
        LIMIT :most)
"""


def uptime_ms() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1_000_000


def grow_older(db: sqlite3.Connection, now_ms: int, up_ms: int) -> None:
    """Across a restart of the computer, the step is less than the time that has passed."""
    age_ms, was_up_ms = db.execute("SELECT age_ms, coalesce(uptime_ms, ?) FROM progress", (up_ms,)).fetchone()
    age_ms += min(up_ms - was_up_ms if up_ms >= was_up_ms else up_ms, _STEP_MS_MAX)
    db.execute("UPDATE progress SET age_ms = ?, uptime_ms = ?", (age_ms, up_ms))
    last = db.execute("SELECT offset_ms FROM clock_offsets ORDER BY age_ms DESC LIMIT 1").fetchone()
    if last is None or abs(now_ms - age_ms - last[0]) > _SAME_OFFSET_MS:
        db.execute("INSERT OR IGNORE INTO clock_offsets VALUES (?, ?)", (age_ms, now_ms - age_ms))


def delete_old(db: sqlite3.Connection, keep_ms: int, now_ms: int) -> bool:
    """Deletes some tasks that are older than `keep_ms`, and says whether there may be more.

    A task must also be old by the present clock, and by the last outcome's time.
    """
    then_ms = db.execute("SELECT age_ms FROM progress").fetchone()[0] - keep_ms
    superseded = "age_ms < (SELECT max(age_ms) FROM clock_offsets WHERE age_ms <= ?)"
    db.execute(f"DELETE FROM clock_offsets WHERE {superseded}", (then_ms,))
    offset = db.execute("SELECT offset_ms FROM clock_offsets ORDER BY age_ms LIMIT 1").fetchone()
    last = db.execute("SELECT at_ms FROM tasks ORDER BY rowid DESC LIMIT 1").fetchone()
    if not (offset and last):
        return False
    oldest_ms = min(then_ms + offset[0], now_ms - keep_ms, last[0] - keep_ms)
    limits = {"oldest": oldest_ms, "far_ahead": now_ms + keep_ms, "most": DELETED_AT_ONCE}
    if deleted := db.execute(_DELETE_OLD, limits).rowcount:
        db.execute("UPDATE progress SET kept_from_ms = max(kept_from_ms, ?)", (oldest_ms,))
        db.execute("DELETE FROM gaps WHERE to_ms < ?", (oldest_ms,))
    return deleted == DELETED_AT_ONCE
