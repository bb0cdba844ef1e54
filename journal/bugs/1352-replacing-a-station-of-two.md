# 1352. The runbook's way to replace a station failed on a site of two

## How it showed
The tester of the operator's tools added one station, as the runbook said. The old one's retirement was then refused.

## Cause
A ledger of three replicas needs all three, so the refusal was right and the runbook wrong.

## Fix
The runbook says to add stations until there are four.

## Test
The tester's case was rerun on real processes with two stations added, and the removal went through. No code changed, so no test was added.

## Cost
Nothing.

## What was tried and failed
Nothing failed.
