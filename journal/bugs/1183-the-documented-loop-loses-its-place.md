# 1183. The documented loop loses its place

## How it showed

The tester of the clients found it. The guide's loop began again from the oldest outcome after most stops.

## Cause

A reader is to keep its place wherever it is stopped. `write_text` empties a file before it writes, and an empty cursor is a new reader's. The command renamed its file, but synced nothing, so a power cut could do the same.

## Fix

Both use `CursorFile`, which replaces the file as the site's folder does: it writes another, syncs it, renames it and syncs the folder.

## Test

`test_the_guide_s_loop_keeps_its_place_if_it_is_stopped_as_it_stores_a_cursor` in `tests/client/test_stopped_readers.py` runs the printed text. No test cuts the power.

## Cost

Two syncs for each outcome. A disk that takes 10 ms for one would hold a reader to 50 outcomes a second.

## What was tried and failed

Nothing.
