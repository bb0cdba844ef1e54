# 2860. A guessed data sheet was signed

## How it showed
Its author listed it, and the reviewer of the design ran it: `init` signed a body of 0.7 m, and printed only a hint. A larger vehicle with no factsheet was taken to fit.

## Cause
Every value of `[equipment.scanner]` had a default, and both the commands and the nodes filled the table in.

## Fix
Nothing fills it in. `plan apply` refuses until the sheet and `eject_radios` are stated, and a vehicle that shares a floor doesn't start without them. [4380](../4380-safe-defaults.md) has the options.

## Test
`test_no_plan_is_signed_with_a_guessed_data_sheet_or_guessed_radios`, and its neighbours.

## Cost
A new site of several vehicles takes one edit and one `plan apply` more.
