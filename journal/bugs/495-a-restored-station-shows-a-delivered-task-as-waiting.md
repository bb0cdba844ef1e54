# 495. A restored lone station showed a delivered task as `waiting`

## How it showed
The audit found it, in the story of 425. The roll call prevented a second pickup, but the task that had read `delivered` read `waiting` until it ended `unconfirmed`.

## Cause
The belt turned what the roll call had shown into an ordinary loading in doubt, and such a task reads `waiting`.

## Fix
The belt notes in its file that only a roll call has shown this loading (`Belt.had_forgotten`). While that task is open and not picked up, every answer that would show it is held back, and gets a 503 that says why.
The station also asks the eject station about it, which sends its receipt again if it still has that. The task then reads `delivered`, though with no time of pickup.

The task still ends `unconfirmed` if that receipt is gone, as it is after 15 minutes, and tasks from after the backup are still unknown. That is part of [79](79-a-lone-station-restored-whole.md), whose known issue now says so.
The station's files were then the only record of them, since a vehicle knows only that it made the pick.

## Test
`test_it_does_not_show_as_waiting_what_its_roll_call_has_shown_to_be_gone` in `tests/runtime/test_transfers.py`. It fails without the fix, and so does the test after it. Where the eject station has lost its receipt, that one is still expected to fail.
The audit's story now reads `delivered` again. Its C8 and B11 still object that `picked_up_at` is gone, which only the lost files had.

## Cost
That task, and each page of a list that has it, gets 503 until the parcel reaches its chute, or for `give_up_s`. A captured robot that has been asked to load a waiting parcel can cause that at a station's restart.

## What was tried and failed
Nothing failed. Having the station say `lost` was not tried: one captured robot could then stop it from taking tasks until an operator came.
