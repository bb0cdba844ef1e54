# 1181. A second plan ends a growth early

## How it showed

The tester of the operator's tools found it. A second plan corrected an address in the middle of a growth. `plan apply` then exited with 0 though no new mirror had ever run.

## Cause

Status 0 is to mean done. Proof of each move was wanted only while the growth's own plan was the newest, and later a station that told nothing counted as fine.

## Fix

Proof is wanted until the command has seen it, which it notes in the folder's `growth.done`. A copy of the folder without that file asks for proof again. The message gives the reason for which a station could not be read.

## Test

`test_a_second_plan_does_not_end_a_growth` in `tests/admin/test_true_exit_status.py`.

## Cost

On a site that grew under an earlier release, `plan apply` exits with 3 until it has once found every station in step.

## What was tried and failed

Nothing.
