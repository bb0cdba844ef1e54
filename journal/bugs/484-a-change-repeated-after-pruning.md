# 484. A change that took effect raised `Refused` if it was repeated after its task had been pruned

## How it showed
The tester of clients and connectors found it, on real processes. The answer to `cancel(attempt=1)` was lost, and the link stayed down for `retention_s`.

## Cause
A 404 ended the doubt about the earlier try.

## Fix
Every change first reads its task, and the client remembers each write that ended `Unknown`. A 404 for a task that it has tried to change then raises `Unknown`, and one for a task that never was still raises `Refused`. The commands also exit with 3 if a task that they have just read is gone.

## Test
`test_a_change_is_not_refused_because_its_task_has_been_forgotten_since_an_earlier_try` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. In the tester's script the repeat now raises `Unknown`.

## Cost
A change with `attempt=` takes one more round trip. Such a repeat stays `Unknown`, as a submission's does. A new client or a later command can't know of the first try, and gets the 404.

## What was tried and failed
Nothing.
