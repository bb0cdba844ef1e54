# 4263. An upgraded site could not revoke a token

## How it showed
It was found by the tester of defaults and records. 0.5.0 had signed a plan with scanners and curves that forbid rotation. Every `plan apply` then exited with 2, even one that only revoked a token. So it did with a data sheet that 0.5.0 had guessed.

## Cause
The checks of 4070 and 2860 looked at the whole draft, and not at what it changes.

## Fix
A data sheet or a curve that is in force already holds up no plan. One that changes the equipment or adds a robot is still checked.

## Test
`test_what_is_in_force_already_holds_up_no_other_change`.

## Cost
A guessed sheet stays in force until the equipment is changed or a robot is added.
