# 69. `--out .` deleted the user's own folders

## How it showed
`skerry run --out .` removed `logs`, `history` and `disks` from the current folder, without a word.

## Cause
Each command cleared those names in whatever folder it was given. `make demo` removed the whole of `runs/demo`.

## Fix
`run`, `up`, `demo`, `sim`, `fuzz --seed` and `gather` take only a folder that is new, empty or has the mark `.skerry-run`, and exit with 2 otherwise
(`machine/run_folder.py`). `make demo` leaves the clearing to the command. `sim` and `fuzz` now remove the earlier run's reports too.

## Test
`test_a_folder_that_is_not_a_run_s_or_is_in_use_is_left_alone` in `tests/cli/test_exit_status.py`, for each command.

## Cost
The folder of a run from before this change has no mark, and must be removed by hand before it is used again.

## What was tried and failed
Nothing.

## Attempt to break it
Every place that deletes was read. A run still clears `logs/`, `history/` and `disks/` of a folder that it has marked, with whatever somebody has put into them since.
