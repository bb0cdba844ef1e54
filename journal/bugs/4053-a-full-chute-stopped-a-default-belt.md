# 4053. A full chute stopped a default belt for ten minutes

## Who found it
The tester who ran a shift by the manual.

## How it showed
One chute of eight was full, and all three stands stood behind heads that were bound for it. The manual said that such a head is diverted after 15 s. The status did not name the head.

## Cause
A belt that was first-in, first-out only for want of a driver was exempt from `blocked_head_s`, so that its stand would not stop for a person.

## Fix
The exemption and its flag are gone. The head ends `chute_full` after 15 s, and the status asks a person to take it off.

## Test
`test_the_head_of_a_default_belt_does_not_wait_long_for_a_full_chute` in `tests/runtime/test_stand_ins.py`, which replaces the test of the exemption.

## Cost
A stand whose chute is emptied after a minute no longer goes on by itself. A site that prefers to wait raises `blocked_head_s`.

## What else was weighed
Waiting on, and only naming the head, would have kept two rules for one kind of belt.
