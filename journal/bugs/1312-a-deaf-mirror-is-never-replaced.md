# 1312. A mirror that can send but not receive is never replaced

## How it showed
The tester of the core cut the wire into two of eight stations, and killed a third. Three sound stations answered 503, since the deaf ones were still their mirrors.

## Cause
Only an answer shows that a station hears. The failure detector was cleared by any ledger message, also by the deaf station's own repeated requests.

## Fix
A request counts as a sign of life only until its sender has owed an answer for 3 s. That grace keeps one lost probe from making a busy station look silent.

## Test
`tests/ledger/test_deaf_mirror.py`.

## Cost
One more entry in a dictionary for each station that owes an answer. A deaf mirror is replaced about 3 s later than a dead one.
