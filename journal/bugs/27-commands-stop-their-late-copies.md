# 27. Commands stop their late copies

## How it showed

`skerry cancel --attempt 2` said "no such task", and a late copy of the submission was then saved. And a redirect from the console's page, held up on its way, undid a later one.

## Cause

The command made its 404 up from a read of the newest attempt, so the station never marked the barcode. The page's commands had no stamp, and the console gave each a fresh one when it came.

## Fix

The command asks the station about the attempt that it names. The console passes the station's own stamp to the page and back, and repeats nothing itself, so the station judges a command wherever it was held up.

## Test

`tests/client/test_late_and_repeated_requests.py`. The console's test imitates the page, so it had to learn to send the stamp. It now also sends a late copy that has none.

## Cost

A command from the page takes two round trips, and `POST /api/commands` without a stamp gets 428. The console no longer repeats a command for 4 s: the operator presses again.

## What was tried and failed

Nothing failed. Stamps of the console's own were not tried, since they would not order its commands against those of another console or of the command line.

## Attempt to break it

Both tests fail without their fixes. The page's script was only read. A mirror can still say "no such task" to a command while the station is away: bug 142.
