# 1166. An old corrupt file made a new site say `lost`

## How it showed
The tester of the ledger made a new site in a folder that still had a `.corrupt` file of an earlier one. The station said `lost` from its first start.

## Cause
Any such file counted as proof that this site had lost a disk, and a corrupt file can't say whose it was.

## Fix
Once its new disk has opened, a station notes its site beside each corrupt file. A file whose note names another site doesn't count.
One with no note still does. So the file of an earlier release has to be removed by hand, unless its own site has started on this one.

## Test
`test_a_corrupt_file_counts_against_its_own_site_and_no_other` in `tests/runtime/test_troubled_files.py`, which was seen to fail without the fix.

## Cost
One small file beside each corrupt one.

## What was tried and failed
Nothing failed. Ignoring a corrupt file once it has had a successor was considered. A lone station whose new files were deleted would then hide its loss.
