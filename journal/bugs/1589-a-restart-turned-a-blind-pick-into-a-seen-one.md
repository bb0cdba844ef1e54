# 1589. A restart turned a blind pick into a seen one

## How it showed
The tester of the transfer fixes restarted a station in a pick of nothing. Its belt could not tell at first, and then said that no parcel was there. The task read `delivered`.

## Cause
That a parcel is gone shows a pick only if it was seen to wait. After a restart, that was taken for granted.

## Fix
The belt's file notes a loading that began blind ([1585](1585-a-restart-forgot-that-a-belt-was-blind.md)). If that file is lost, a belt that can't see a parcel pass shows no pick for the loading that it resumes.

## Test
`test_a_restart_changes_nothing_about_a_pick_of_which_the_belt_could_not_tell`, and the test after it.

## Cost
Where such a belt has the only sensor, the loss of its file in a pick gives `unconfirmed`.

## What was tried and failed
Nothing failed.
