# 3431. `skerry layout` did not find the example maps

## How it showed
In an empty folder, `skerry init bench.map` made a site, but `skerry layout bench.map` said that there was no such file.

## Fix
`layout` looks among the examples for a file that is not there, as `init` and `size` do.

## Test
`test_it_finds_an_example_map_as_init_does`, in `tests/layout/test_command.py`.
