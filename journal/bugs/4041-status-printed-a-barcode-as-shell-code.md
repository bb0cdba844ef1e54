# 4041. Status printed a barcode as shell code

## How it showed
It was found by the tester of records. The advice for a belt that has lost a parcel had the bare barcode in a command. `P-1;touch RAN` ran in the operator's shell.

## Cause
The barcode was not quoted.

## Fix
`model/shell_commands.py` quotes it, after `--head=`. If the command would be cut short, or the barcode has a backtick, the command has a placeholder. No other printed command holds a client's text, and labels have only safe characters.

## Test
`tests/induct/test_what_a_task_tells.py`, under this number.

## Cost
None.
