# 1306. The radio's interface could not be given by its host's name

## How it showed
The tester of commissioning found it.

## Cause
The name was passed to a socket option that takes only an address.

## Fix
The option gets the address to which the socket was bound. The fix comes from [the work that CI refused](../470-taking-over-refused-work.md).

## Test
`test_the_interface_may_be_given_by_its_host_s_name`.

## Cost
None.
