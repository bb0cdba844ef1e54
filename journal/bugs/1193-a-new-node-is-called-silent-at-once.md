# 1193. A new node is called silent at once

## How it showed

The tester of the plans found it. A second after `plan apply`, the new robot and chute were silent, in `skerry status` and for the alerts.

## Cause

Their silence counted from each station's start.

## Fix

A station notes when a plan made it listen for a node. Its metrics count from then, and `/v1/robots` tells clients as `added_s`.

## Test

The last test of `tests/client/test_status_poller.py`, whose stations are scripted.

## Cost

A set of the plan's robots at each station, and one number for each node that was added since its start.

## What was tried and failed

Nothing.
