# 4073. A suspension ended the site

## How it showed
The tester of the operator's tools pressed Ctrl-Z on `skerry up` and typed `bg`. Every node ended, with no word.

## Cause
In Python 3.11, a `signal.sigtimedwait` that is interrupted and resumes after its deadline returns a record of uninitialised memory, and not None. A script of five lines showed signal numbers such as 437918234.

## Fix
The supervisor sleeps, and then asks for a signal without waiting. The first fix checked the record's number, but stale memory could hold a real one.

## Test
`test_a_suspension_that_outlasts_a_wait_does_not_end_the_site`.

## Cost
Ctrl-C takes effect up to half a second later.
