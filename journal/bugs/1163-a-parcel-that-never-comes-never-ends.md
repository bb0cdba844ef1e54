# 1163. A task whose parcel never came did not end on a busy belt

## How it showed
The tester of the chutes submitted a task with no parcel at a first-in, first-out belt whose head was never empty. It was still open after 420 s.

## Cause
Only an empty head counted as a sign that a parcel was not there.

## Fix
A head that was saved 30 s or more after a parcel is such a sign too. The task ends once only such heads have come by for `give_up_s`. Each counts for at most 30 s, so a line that stands still ends nothing. Status names the parcel after a minute.

## Test
`test_a_task_whose_parcel_never_comes_ends_though_the_head_is_never_empty`.

## Cost
A parcel that stands behind nine or more that were all saved much later may be given up.

## What was tried and failed
Nothing failed.
