# 1166. An old corrupt file made a new site say `lost`

## How it showed
The tester of the ledger made a new site in a folder that still had a `.corrupt` file of an earlier one. The station said `lost` from its first start.

## Cause
Any such file counted as proof that this site had lost a disk, and a corrupt file can't say whose it was.

## Fix
Once its new disk has opened, a station notes its site beside each corrupt file. A file whose note names another site doesn't count.
An empty note is made before the file is set aside, so a file with none is an earlier release's. A plan now says whether its site began under this release, and such a site disowns those files.

## Test
`test_a_corrupt_file_counts_against_its_own_site_and_no_other` in `tests/runtime/test_troubled_files.py`, and `test_a_new_site_serves_beside_a_file_that_an_earlier_site_set_aside` in `tests/runtime/test_a_station_outlasts_its_files.py`. Both were seen to fail without the fix.

## Cost
One small file beside each corrupt one, and one field in the plan.

## What was tried and failed
Nothing failed. Ignoring a corrupt file once it has had a successor was considered. A lone station whose new files were deleted would then hide its loss.
