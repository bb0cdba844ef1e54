# 41. The HTTP API: choices, and what its tests found

- **A mirror answers a plain `GET /v1/tasks/{id}`.** A client that knows only that route must be able to read a
  dead station's task. So a station looks in its own ledger and then, at once, in those that it mirrors. The price:
  if one of them can't answer, an unknown id is a 503, because 404 would be a guess. `?induct=` avoids that.
- **Cancel is `POST .../cancel`, not `DELETE`:** the task stays, and can be read.
- **The stream of outcomes holds no state** but the ledger's cursor, and polls every 100 ms. A queue for each client
  would be quicker, but needs a bound and a story for restarts. The test kills the station, deletes its disk and resumes.
- **`/metrics` needs no token.** There is only one, and it can cancel every task. A scraper shouldn't hold it.
- **httptools parses,** and bounds nothing: not a head's length, nor the time taken to send it. `server.py` adds both.

| found by | what | now |
| --- | --- | --- |
| `test_api.py` | A 17 kB head was accepted. My count of a head's bytes restarted in the middle of a read that also held the end of the last request. | Counted in pieces of 512 bytes. |
| Schemathesis | The document called an event of the stream a string. It showed only because a robot happened to deliver a parcel during the run. | The event has a schema. |
| `test_site.py` | A robot was loaded *after* its drain got a 200. The station checked the notice only when a robot spoke, once a second. My test passed at first, since starting the command took about that long. | The station checks before each loading. The test drains by HTTP, with the robot on the dock. |
| writing the threat model | A recorded radio frame was accepted by any fleet whose logical clock was behind it, as after a restart of the whole fleet. | A clock that leaps is challenged. A window of 2 s is left: see docs/threat-model.md. |

Two of my own expectations were wrong, and I corrected the test: a mirror streams a station's outcomes only once
that station is retired, and a station whose two mirrors lose their disks is not `lost`, since it has every row.

`pytest tests/site/test_schemathesis.py -s`: 1,335 cases on 14 operations, with no 500 and no crash. It counts 503 as
an answer, since a drained station gives it. Because an exception in a route also becomes a 503, the test reads the
station's log for those.
