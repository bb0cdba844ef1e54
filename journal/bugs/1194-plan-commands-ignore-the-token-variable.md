# 1194. Plan commands ignore the token variable

## How it showed

The tester of the plans found it. With the operator's token only in `SKERRY_TOKEN`, `keys revoke` said that an idle robot may be carrying a parcel.

## Cause

An error is to tell the true cause. These commands never read the variable, and dropped the reason for which tasks could not be read.

## Fix

They use the variable, and its successor if the same command renews the tokens. A refused token or a failure of TLS ends them with status 2 and that cause.

## Test

The second and third tests of `tests/admin/test_true_exit_status.py`.

## Cost

None.

## What was tried and failed

Nothing.
