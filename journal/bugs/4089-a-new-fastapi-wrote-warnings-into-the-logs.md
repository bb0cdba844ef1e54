# 4089. A new FastAPI wrote warnings into the logs

## How it showed
The tester of a whole shift installed Skerry afresh, and got FastAPI 0.174. Its warnings broke the logs' JSON lines.

## Cause
That release deprecates `docs_url` and `redoc_url`, by which the servers turned its viewers off.

## Fix
Without `openapi_url` no release has those viewers, and every server already left that out. The two settings are gone.

## Test
`test_no_server_uses_the_framework_s_deprecated_settings_for_its_viewers`. A station was also started once under 0.174.

## Cost
None.
