# 4082. One wrong date ended the warning of undated submissions

## How it showed
The tester of limits submitted a task with no `scanned_at` while the station's clock was a year ahead. Once the clock was right, no such submission raised the warning.

## Cause
The time of the last undated submission is in the header, whose fields only grow.

## Fix
The field's high bits count how often the clock has gone back, so an earlier time can replace a later one.

## Test
`test_one_wrong_date_does_not_end_the_warnings` in `tests/induct/test_undated_submissions.py`.

## Cost
Four more bytes in the header, once a clock has gone back.
