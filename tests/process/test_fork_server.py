import gc
import sys

from skerry_testbed.process.fork_server import _fill_free_list


def test_a_node_keeps_no_dead_tuples_of_its_own() -> None:
    gc.collect()  # empties the free lists
    _fill_free_list()
    before = sys.getallocatedblocks()
    for _ in range(1000):
        tuple(range(20))
    assert sys.getallocatedblocks() - before < 100
