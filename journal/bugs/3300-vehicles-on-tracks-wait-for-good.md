# 3300: vehicles with scanners wait for each other for good, though their radios work

**How it showed.** In fuzz seed 37330038, a vehicle stood for over three minutes with a free track ahead. With navigators and pilots alone and a good radio, 3 of 32 random layouts ended a run with vehicles that no longer tried to move.

**Cause.** The rules for waiting on tracks erred on the side of waiting, and nothing ended such a wait. They saw turns that nobody made, deferred to vehicles that were themselves waiting, and looked at only two vehicles at a time.
A vehicle that had backed up to its follower could not drive on either, since aiming at the next middle took a turn.

**Fix.** [Entry 3300](../3300-waits-for-good-on-tracks.md) has each change. Other jams on tracks remain, as [bug 2500](2500-tracks-that-overlap-jam.md).

**Tests.** `tests/pilot/test_locks.py`, and `tests/pilot/test_a_roll_after_backing_up.py`.
