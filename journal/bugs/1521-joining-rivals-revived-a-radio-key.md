# 1521. Joining rival plans brought a revoked radio key back

## How it showed
The tester of the operator's tools ended the radio's key with `keys rotate --now`, and changed the stopped site from an older copy of its folder. `apply --accept rival-plans` then put the stolen key in force for good.

## Cause
A revocation is for good. The successor took the key of whichever rival came first among the newest, and asked only whether a holder of that key had left.

## Fix
A key is kept only if all the rivals have it. Otherwise there is a new one, which is used at once if a rival with another key has ever had a revocation.

## Test
`test_joining_rivals_brings_back_no_radio_key_that_one_of_them_has_ended`, which fails in both orders without the fix.

## Cost
Joining such rivals changes the radio's key once more.
