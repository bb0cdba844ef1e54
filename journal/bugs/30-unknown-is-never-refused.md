# 30. "Nothing changed", when something had

## How it showed
Ctrl-C gave exit status 1, though the plan or the retirement held. With a typo in `endpoints.json`, `plan apply` exited with 2 after its vote, and a later
command enacted that plan. A gateway's 504 raised `Refused` for a task that was saved.

## Cause
In each place "refused" was the default, and "unknown" the listed exception.

## Fix
The default is now "unknown". An interrupt gives 3 (see bug 70). A change of plan checks the folder's files before it asks the stations for anything, and a
failure after that gives 3. The client takes for a refusal only a 4xx with a `detail`, as a station gives, and not 408, 412 or 421.

## Test
The last two tests of `tests/admin/test_commands.py`, and the last of `tests/client/test_unknown_writes.py`.

## Cost
A 500 or a gateway's error is now repeated for the client's patience, where it failed at once. A gateway whose own 4xx has a `detail` still passes for a station.

## What was tried and failed
Nothing.

## Attempt to break it
The client and the commands' exits were read, and nothing was run against them. No finding.
