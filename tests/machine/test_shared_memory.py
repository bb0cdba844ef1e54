import os
from collections import deque
from random import Random

import numpy as np
import pytest

from skerry_testbed.machine.rings import Rings
from skerry_testbed.machine.shared_memory import SharedRecord


def test_rings_give_each_record_once_whole_and_in_order_and_count_those_that_did_not_fit():
    rings, rng = Rings(3, 1024, 300), Random(1)
    queues, refused = [deque(), deque(), deque()], [0, 0, 0]
    for stamp in range(20_000):
        ring = rng.randrange(3)
        if rng.random() < 0.5:
            assert rings.take(ring) == (queues[ring][0][0] if queues[ring] else None)
            assert not queues[ring] or rings.stamp == queues[ring].popleft()[1]
        elif rings.put(ring, data := rng.randbytes(rng.randrange(301)), stamp):
            queues[ring].append((data, stamp))
        else:
            refused[ring] += 1
            assert sum(len(one) + 24 for one, _ in (*queues[ring], (data, 0))) >= 1024
        assert rings.next_unread(0) == next((ring for ring in range(3) if queues[ring]), 3)
    assert list(rings.refused) == refused and min(refused) > 0


def test_a_record_that_is_too_long_is_an_error():
    with pytest.raises(ValueError, match="301 bytes"):
        Rings(1, 1024, 300).put(0, bytes(301), 0.0)


def test_a_reader_gets_just_what_a_writer_in_another_process_has_put():
    rings, records = Rings(1, 1 << 16, 1000), [b"%d," % n * (1 + n % 150) for n in range(20_000)]
    if not (pid := os.fork()):
        for record in records:
            while not rings.put(0, record, 0.0):
                os.sched_yield()
        os._exit(0)
    taken = []
    while len(taken) < len(records):
        taken += rings.take_all(0)
        os.sched_yield()
    os.waitpid(pid, 0)
    assert taken == records


def test_the_arrays_of_a_shared_record_stay_as_they_are_until_their_reader_asks_for_the_next():
    record = SharedRecord()
    assert record.news() is None
    for posts in range(1, 6):
        record.post((np.full(3, posts, np.uint8), np.full(5, 0.5)))
        read = record.news()
        assert record.news() is None
        for later in range(posts):
            record.post((np.full(9, 100 + later, np.uint8), np.zeros(7)))
        assert [array.tolist() for array in read] == [[posts] * 3, [0.5] * 5]
        assert record.news()[0].tolist() == [99 + posts] * 9
