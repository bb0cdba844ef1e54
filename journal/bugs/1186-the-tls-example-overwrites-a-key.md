# 1186. The TLS example overwrites a key

## How it showed

The tester of the operator's tools found it. A private key that was made under the example's name replaced the station's own key.

## Cause

The example named `induct-0.key`.

## Fix

It names `induct-0-tls.key`, and the manual says why.

## Test

`test_the_manual_s_tls_files_replace_none_of_a_site_s` in `tests/admin/test_true_exit_status.py`.

## Cost

None.

## What was tried and failed

Nothing.
