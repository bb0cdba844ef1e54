# 3200. A drop that waits for its turn was given up

## How it showed
In fuzz seed 2000002384, a task read `unconfirmed` for 2 s and then `delivered`. The promises allow that correction, but not that `unconfirmed`.

## Cause
The chute ordered the drop at 61 s. Another vehicle's drop was failing there, and its tries and other robots' drops took every turn until 91 s. The chute called the carrier absent once a drop that goes well would have been over. Its token was voided at 87 s, sooner after the order than the `give_up_s` of 28 s.
A chute whose berth has a swap time already said for a minute that it can't tell. This one had none.

## Fix
Every chute says that it can't tell while that drop and another may both still be tried, which is for 60 s after each order.
Saying so for any drop in doubt was tried first. It put off the outcome of a lone vehicle that can't lift, beyond what two tests allow.

## Test
That seed, in `tests/fuzz/test_open_seeds.py`.

## Cost
A carrier that dies in its drop at a busy chute is given up no sooner than about a minute later. The default `give_up_s` is longer anyway.
