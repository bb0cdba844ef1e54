"""The side of an induct station that the API sees: the requests of clients and operators."""

from skerry.induct.requests.operator_requests import OperatorRequests
from skerry.induct.requests.outcome_reads import OutcomeReads
from skerry.induct.requests.task_reads import TaskReads
from skerry.induct.requests.task_writes import TaskWrites


class RequestHandler(TaskWrites, TaskReads, OutcomeReads, OperatorRequests):
    """Each base class has the requests of one kind, and `Answering` has what they share."""
