"""A read that names no station is answered from every ledger that the station holds."""

from itertools import permutations

from skerry.model.tasks import NOT_SAVED_SO_FAR, StatusCode, TaskResponse
from skerry.runtime.api.task_routes import _rank


def test_a_dead_stations_ledger_that_lacks_the_task_hides_no_410_and_allows_no_404():
    """Bug 1542."""
    so_far = TaskResponse(StatusCode.UNAVAILABLE, detail=NOT_SAVED_SO_FAR)
    unknown, gone, cannot_tell = map(
        TaskResponse, (StatusCode.NOT_FOUND, StatusCode.GONE, StatusCode.UNAVAILABLE)
    )
    for loser, winner in ((unknown, so_far), (so_far, gone), (gone, cannot_tell)):
        assert all(max(answers, key=_rank) is winner for answers in permutations((loser, winner)))
