# 971. The last carrier of a crowd left a full chute late

## How it showed
A test of 15 solid carriers at one full chute failed now and then.

## Cause
While all their chutes were full they waited beside one, which could tell them only one at a time that another had been emptied.

## Fix
That of [1224](1224-crowds-at-full-chutes.md), which has the test and the cost.
