# 4282. The repeat of a second scan got 409

## How it showed
The tester of the ledger scanned a waiting parcel twice, and the second request got 200. Its exact repeat after the pickup got 409, with the advice to take a higher attempt.

## Cause
A row has a digest of only its first scan (bug 4010), so the second looked like the parcel's next visit.

## Fix
A second scan is noted on the ledger's pages of refusals, and gets its 200 once that is committed. A scan that is noted is no new visit.

## Test
`test_a_second_scan_that_got_200_gets_it_again_once_the_parcel_has_left`.

## Cost
A second scan takes one commit. A station keeps its last 4,096 notes, so a repeat that comes after so many others still gets 409, with the task.

## What was rejected
A comparison of `scanned_at` with the time of the pickup was dropped on paper. With a scanner's clock that is behind, it takes a tote's next visit for a repeat. With one that is ahead, it still refuses the repeat.
