"""The client's calls in other threads.

A `ThreadPoolExecutor` won't do. It takes no work once the program's main thread has ended, and its threads
keep the program from ending until silent stations have timed out.
"""

import threading
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
from typing import TypeVar

Item = TypeVar("Item")
T = TypeVar("T")


def in_background(call: Callable[[], T]) -> Future[T]:
    result = Future[T]()

    def run() -> None:
        try:
            result.set_result(call())
        except BaseException as error:  # whoever reads the result raises it
            result.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return result


def side_by_side(call: Callable[[Item], T], items: Sequence[Item], at_once: int) -> list[T]:
    """The result for each item, in their order.

    An interruption is raised only once the calls that have begun are over, or they would write after it.
    """
    waiting, results = deque(enumerate(items)), dict[int, T]()

    def work() -> None:
        while True:
            try:
                place, item = waiting.popleft()
            except IndexError:
                return
            results[place] = call(item)

    workers: list[Future[None]] = []
    try:
        workers.extend(in_background(work) for _ in items[:at_once])
        wait(workers)
    finally:
        waiting.clear()
        wait(workers)
    for worker in workers:
        worker.result()
    return [results[place] for place in range(len(items))]
