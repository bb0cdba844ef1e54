# 2411. One copied disk made a new ledger say `lost`

## How it showed
The fuzzer found it within an hour of [the check of restored disks](../2120-a-disk-notices-its-restore.md), so no release has it.
In seed 1000912080 a station is added to a site of two while one of those is being restored. The new station said `lost` and answered 503, though it had never had a task.
In seed 912004 a new site of two did the same, after one station had been restored before their first meeting.

## Cause
A ledger that has not been founded has no generation, so the check made one up, with the lowest ballot. Every disk is newer than that, so all counted as lost, and a single copy was one too many.

## Fix
The check now judges the generation that is about to be founded. Only the copies count against it, and it bears as many as any other ledger of its size.
A copy from before the founding beside empty disks is thus treated like empty disks alone: only the keepers' checkpoint or a client's stamp can show a loss.

## Test
Three cases of `test_a_ledger_that_has_yet_to_be_founded_bears_as_many_copies_as_any` fail without the fix. The other three hold the alarm for too many copies.

## Cost
None.

## A wrong guess
Seed 912004 alone looked like [bug 1780](1780-a-new-site-of-three-says-lost.md), in which new disks look like replaced ones, and was about to be filed there. The second seed showed that any growth could meet it.
