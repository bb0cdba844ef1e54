# 40. A robot's stated speed puts its parcel's outcome off for ever

## How it showed
A robot said that it made 1e300 m/s, took a parcel and was revoked. The task never became overdue. At 0.01 m/s it was given 125 s for each metre.

## Cause
The trip's deadline comes from the speed in the row. Braking from a huge speed takes for ever, and so does driving at a tiny one.

## Fix
`OverdueTracker._drive_s` takes any speed to be between 0.1 and 10 m/s. That is done where the speed is used, so that it also holds for rows that are already saved. A carrier that the plan no longer has gets no time for its trip,
both when the plan arrives and after a restart, and its speed is not used for other rows.

## Test
The three tests about speeds and a revoked carrier in `tests/net/test_stolen_keys.py`. All were seen to fail at 17072dd.

## Cost
A vehicle that is really slower than 0.1 m/s may have its parcel given up on a long trip.

## What was tried and failed
Nothing. Refusing to load a robot with such a speed was ruled out, since it leaves saved rows as they are.

## Attempt to break it
Stated speeds were only read. Other words put an outcome off without end: bug 102.
