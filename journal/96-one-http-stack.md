# 96. One HTTP stack, one schema, and a small install

## The problem
A site installed two HTTP servers: FastAPI for the stations, and aiohttp for the console. Errors were formatted in three places.
Ten of the API's records were written twice, in Pydantic for the server and in msgspec for the client, and had drifted apart: the client's
`Ledger` lacked `protection`. The deployed server also carried the emulator's network cable, as a callback that a site never used.

## What was chosen
- `http_server.py` has the one `problem()` and the one Uvicorn server. The stations, the console, the dashboard and the control endpoint use it.
  Only a station's connections have its ten-second limit for sending a request, since a machine's history can take longer to upload.
- `api_schema.py` has each answer once, as a frozen dataclass. The alternative was Pydantic models, which would have made the client convert
  them wherever it encodes with msgspec: in `--json` and in the console's page. Both libraries read a dataclass as it is. Neither was timed.
- The test bed wraps the wire and the server itself (`process/network_cable.py`).
- tomlkit writes all TOML, and psutil is left only in tests and benchmarks.

The answers of a running station were compared before and after, and have the same fields in the same order. The OpenAPI document gained
defaults, and lists `earlier` and `version` as required, which they always were in fact.

## The install
`python -m venv V; V/bin/pip install .; du -sm V`, with Python 3.11. An empty environment has 26 MB.

| | MB |
| --- | --- |
| before the test bed became an extra (an earlier measurement) | 386 |
| with the test bed as an extra | 161 |
| without aiohttp and tomli-w | 148 |

Each lower bound of the product and the test bed was installed exactly, and 124 tests passed on them: those of the API, the client, the console,
the operator's commands and a small fleet. Older releases were not tried, and may work.

## What did not come true
- We expected to save lines. The second copies went, but the shared server, the routes' `Backend` and a sentence for each class took as many.
- One function was to build every `NodeContext`. The simulator and the real-process runs now share one. A site's is built from a plan and changed
  in place by the next plan, so sharing would have left only a second constructor.
