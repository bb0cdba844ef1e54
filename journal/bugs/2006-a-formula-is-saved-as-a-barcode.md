# 2006. A spreadsheet's `="0034…"` is saved as the barcode

## How it showed
`skerry batch submit` saved the barcode `="00340434161094015902"`, with exit status 0. A read of the real barcode then got 404.

## Cause
Exports write a long number as a formula that gives text, so that a spreadsheet keeps its zeros. The reader took the cell as it was written.

## Fix
`model/csv_file.py` reads such a cell as a spreadsheet shows it, in every column of every CSV file. So a sort plan's destination `="01"` is right too. Any other cell that begins with `=` stays text, since a barcode may begin so.

## Test
`test_a_cell_that_keeps_its_zeros_by_a_formula_is_read_as_it_is_shown`.

## Cost
A barcode that really is `="x"` has to be written `="=""x"""`, as it would for a spreadsheet.
