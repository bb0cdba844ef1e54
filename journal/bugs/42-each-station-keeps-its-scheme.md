# 42. A change of plan turned https into http

## How it showed
With TLS on at one station of three, `skerry keys rotate` rewrote its address in `endpoints.json` to `http`. Clients then sent their token in the clear.

## Cause
`SiteFolder.save` gave every station the scheme of the first.

## Fix
Each station keeps its own. A new station gets `https` if any has it.

## Test
`test_a_change_of_plan_keeps_each_station_s_scheme_and_a_new_one_gets_https` in `tests/admin/test_commands.py`.

## Cost
On a site where only some stations have TLS, a new one without it is not reached until the operator writes `http` for it.

## What was tried and failed
Nothing.

## Attempt to break it
Only read. No finding.
