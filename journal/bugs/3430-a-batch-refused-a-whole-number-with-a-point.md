# 3430. A batch file was refused for a priority of `2.0`

## How it showed
`skerry batch submit` refused a file whose priority was `2.0`, with "expected a whole number". A data frame writes an integer column in that way as soon as one of its cells is empty, and most tasks have no priority.

## Fix
A priority or an attempt may end in a point or a comma with one or two zeros. `2.000` is still refused, since it could mean two thousand.

## Test
`test_a_whole_number_may_have_a_point_unless_it_could_mean_thousands`, in `tests/client/test_batches.py`.
