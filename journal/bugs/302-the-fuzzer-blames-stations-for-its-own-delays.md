# 302. The fuzzer blames the stations for drains that it has itself held back

## How it showed
At 15cad5e, fuzz seed 241000794 said that no station had acknowledged a drain for 60 s, though all served.

## Cause
The check was wrong. The fuzzer's operator holds three requests in ten back, to deliver them late. In this seed it held a request of each of fourteen tries in a row. Every request that did arrive got the right answer at once.

## Fix
The five seconds for which the operator waits after a request that it has held back don't count towards the 60.

## Test
The seed passes. There is no other test.

## Cost
None.

## What was tried and failed
Nothing.
