# 166. A damaged plan file revives a token

## How it showed
A token was revoked while a site on one computer was stopped, and `site.plan` was then cut to nothing. The stations started on their disks' plan, and answered that token with 200.

## Cause
The fix of [59](59-five-lesser-faults.md) let every node fall back on its disk's plan. Here the file was all that knew of the newer one, so the witnesses confirmed the old.

## Fix
An induct station of a site on one or two hosts does not fall back. On a larger site a damaged file counts as an old one, which other hosts' stations outvote.

## Test
`test_a_small_sites_damaged_plan_file_revives_no_token` in `tests/runtime/test_troubled_machines.py`.

## Cost
Such a station stays off until it is given a `site.plan`, as at 17072dd.

## What was tried and failed
Nothing.

## Attempt to break it
The change was only read, and nothing was run against it. The reading found nothing.

## On real processes
A token was revoked on a stopped site, and `site.plan` was damaged in six ways. The station exited with 2 each time, and with the sound file it answered 401.
