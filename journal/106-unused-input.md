# 106. No part of a request is ignored

`GET /v1/tasks?stat=delivered` returned every task. Writes already refused unknown parameters, each by a list of names that repeated its signature. Reads had no list.

Adding lists to the reads would have left the next route unguarded. Pydantic's models for queries can forbid extras, but need one model for each route, and take the last of a repeated parameter.
So one dependency of every application goes by what the matched route declares (`http_server/unused_input.py`), and the lists are gone. It also refuses a repeated or empty parameter, a repeated field, and a body on a route that has none.

An empty value is allowed where the default is empty, since clients send `after=` for the first page. A test walks every route of the OpenAPI document.
