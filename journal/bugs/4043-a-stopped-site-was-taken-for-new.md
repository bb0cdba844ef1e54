# 4043. A stopped site was taken for a new one

## How it showed
The tester of the operator's tools grew a stopped site whose disks were not in its folder. It kept its tokens, even with `--accept site-stopped`.

## Cause
A folder with no disks passed for that of a site that had never run, unless the change was on a list of harmful ones. Growth was not on it.

## Fix
`init` leaves the file `never-started`, which goes when a bundle is packed, `skerry up` runs, or a command hears a station. Without that file, or with `--accept site-stopped`, the site counts as having run until the operator says `never-started`.
Asking before every growth of a new site was rejected, since giving a new site its addresses is such a growth. So a site whose files were copied by hand, and which no change of plan has ever reached, still needs `--accept site-stopped` to be said.

## Test
`test_a_stopped_site_whose_disks_are_elsewhere_gets_new_tokens_as_it_grows`.

## Cost
A script that says `site-stopped` of a new site has to say `never-started`.
