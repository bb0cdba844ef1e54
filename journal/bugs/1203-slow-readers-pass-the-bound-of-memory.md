# 1203. Slow readers pass the bound of memory

## How it showed

The tester of stress found it. 500 clients with a token each asked for two full pages and read neither, which cost the station 199 MB against the stated 64.

## Cause

Each answer is held until it is read, and only connections with no token were counted as stalled.

## Fix

At most 64 connections with a token may have an answer waiting to be read. Beyond that, the one that has waited longest is dropped.

## Test

The last test of `tests/runtime/test_connection_limits.py`.

## Cost

With over 64 slow readers at once, some have to ask again. A stream goes on from its cursor.

## What was tried and failed

Nothing.
