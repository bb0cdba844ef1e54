"""Generated requests, valid and not, against a live station."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.runtime.bench import bench

CHECKS = "not_a_server_error,status_code_conformance,content_type_conformance,response_schema_conformance"

# 503 is one of the contract's answers: a drained station gives it, for one. A 503 that hides a bug is logged.
CONFIG = """
[checks.not_a_server_error]
expected-statuses = ["2xx", "4xx", "503"]

[parameters]
"query.follow" = false
"""


@pytest.mark.full
def test_no_request_crashes_a_station_or_gets_a_500(tmp_path):
    (tmp_path / "schemathesis.toml").write_text(CONFIG)
    with bench(tmp_path, inducts=3, ejects=2) as site:
        site.start(*site.names)
        site.await_ready()
        assert site.submit("before").status_code == 201
        command = [
            *(Path(sys.executable).with_name("schemathesis"), "run", site.urls["induct-0"] + "/openapi.json"),
            *("--header", f"Authorization: Bearer {site.token}", "--checks", CHECKS),
            *("--max-examples", "100", "--seed", "1", "--no-color"),
        ]
        assert subprocess.run(command, cwd=tmp_path, timeout=600).returncode == 0

        metrics = site.ask("GET", "/metrics").text
        assert 'code="422"' in metrics and 'code="500"' not in metrics
        assert "request_failed" not in site.log("induct-0")
        assert site.insist("GET", "/v1/tasks/before").is_success
