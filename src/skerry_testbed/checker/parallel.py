"""Work on many tasks in several processes. They are forked, so the evidence is shared and not copied."""

import multiprocessing
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

_SHARES_A_WORKER = 16

_job: tuple[Callable[[Any], Any], Sequence[Any]]  # set in the workers only


def parallel_map(work: Callable[[Item], Result], items: Sequence[Item], workers: int) -> list[Result]:
    """In the order of the items. Only the results come back: whatever else `work` changes may be lost."""
    if workers == 1 or len(items) < 2:
        return [work(item) for item in items]
    fork = multiprocessing.get_context("fork")
    share = max(1, len(items) // (workers * _SHARES_A_WORKER))
    with ProcessPoolExecutor(min(workers, len(items)), fork, _take_job, (work, items)) as pool:
        return list(pool.map(_work_on, range(len(items)), chunksize=share))


def _take_job(work: Callable[[Any], Any], items: Sequence[Any]) -> None:
    global _job
    _job = work, items


def _work_on(index: int) -> Any:
    work, items = _job
    return work(items[index])
