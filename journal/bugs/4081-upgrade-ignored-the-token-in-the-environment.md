# 4081. `skerry upgrade` ignored the token in the environment

## How it showed
The tester of the operator's tools changed the token, and kept the new one in `SKERRY_TOKEN`. `status` worked, and `upgrade` got 401.

## Cause
It built a client of its own, without the token. `skerry up` did the same for its probe.

## Fix
Both pass the token on.

## Test
`test_an_upgrade_uses_the_token_in_the_environment`.

## Cost
None.
