import heapq
import math
from random import Random

from skerry_testbed.world.timer_heap import TimerHeap


def test_timers_come_in_the_order_of_heapq_also_when_their_times_tie():
    timers, model, rng = TimerHeap(), [], Random(1)
    for turn in range(20_000):
        if model and rng.random() < (0.4 if turn // 2000 % 2 else 0.65):
            assert (timers.first_at, timers.pop()) == heapq.heappop(model)
        else:
            heapq.heappush(model, timer := (rng.randrange(30) / 7, rng.randrange(30)))
            timers.push(*timer)
        assert (timers.count, timers.first_at) == (len(model), model[0][0] if model else math.inf)
