# 68. A run that could not be judged read as one that kept its promises

## How it showed
"No promise was broken", with exit status 0, in four ways: from the history of a run that had broken one, once it had lost its last byte; when a robot
ended with a traceback on the second of two machines; when the world server hung; and when a second run cleared the first one's folder.

## Cause
The verdict was "kept" unless a counter-example was found, and nothing asked whether the record was whole. A cut file looks like one that a kill left
torn, a missing `End` counted as `--drain`, a failed machine looked to its peers like one that had lost power, and the folder had no lock.

## Fix
A run that comes to its end seals its history with a checksum of each file (`history/integrity.py`). A history with no seal, a wrong seal, no `End` or a
note of a failure is still judged, but gives exit status 3 unless a promise broke. A machine that fails leaves such a note in its own history and in
each peer's, and the peers cut the run short. A world server that is silent for 30 s, or does not end well, fails the run. A run locks its folder (`machine/run_folder.py`).

## Test
`tests/cli/test_exit_status.py`; in `tests/process/test_fleet.py`, the world server that hangs and the node that dies on another machine; and the last
test of `tests/cluster/test_history_merge.py`.

## Cost
Each history is read twice more, to seal it and to check the seal. Histories from before this change have no seal, so `skerry check` gives them 3 or 1.
A machine that fails while it is cut off still counts as lost, unless its folder is gathered.

## What was tried and failed
At first the peers ran on to the scenario's end. On three machines the run then ended with a broken promise, and so with exit status 1.
Making the reader stricter was not tried, since it could not notice a file that is cut between two events, or missing.

## Attempt to break it
Each file of a sealed history was deleted, and cut in half. Without its views, a sound run read "A PROMISE WAS BROKEN", with exit status 1. And `skerry replay` showed a damaged history's promises as kept. The replay now gives no verdict, which has a test in `tests/cli/test_exit_status.py`.
Exit status 3 for every damaged history was tried, and undone: it would also hide a promise that really broke. What there is is judged, and the report names the damage first.
