# 3402. `skerry size --plot a.png` wrote SVG

## Cause
The command used the reports' function, which always makes SVG.

## Fix
The name's ending chooses SVG, PNG or PDF. Any other is refused before the simulations begin.

## Test
`test_the_plot_has_the_format_that_its_name_says` in `tests/sizing/test_size_command.py`.
