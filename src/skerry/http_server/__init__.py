"""What every HTTP server of Skerry shares: FastAPI under Uvicorn, one set of limits, and one form of error.

An induct station's API, the console, and the test bed's dashboard and control endpoint are built on this.
"""

from skerry.http_server.application import (
    PROBLEM_HEADERS,
    PROBLEM_MEDIA_TYPE,
    DetailedProblem,
    faults_in_words,
    new_app,
    problem,
    read_body,
)
from skerry.http_server.connection_limits import BoundedConnection, note_token
from skerry.http_server.server import HttpServer

__all__ = [
    "PROBLEM_HEADERS",
    "PROBLEM_MEDIA_TYPE",
    "BoundedConnection",
    "DetailedProblem",
    "HttpServer",
    "faults_in_words",
    "new_app",
    "note_token",
    "problem",
    "read_body",
]
