"""Which requests show a station that its wire works."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from skerry.runtime.api.middleware import CLIENT_VOUCHES, AccessMiddleware


@pytest.mark.parametrize(
    ("client", "server", "vouches"),
    [
        ("10.0.0.9", "10.0.0.1", True),
        ("10.0.0.1", "10.0.0.1", False),
        ("127.0.0.1", "10.0.0.1", False),
        ("127.0.0.1", "127.0.0.5", True),
    ],
)
def test_a_request_from_the_stations_own_computer_says_nothing_of_its_cable(client, server, vouches):
    seen = []
    route = AsyncMock(side_effect=lambda *_: seen.append(CLIENT_VOUCHES.get()))
    request = {"method": "GET", "path": "/readyz", "headers": []}
    scope = {"type": "http", "client": (client, 1), "server": (server, 80), **request}
    middleware = AccessMiddleware(route, {}, Mock(), "induct-0", str, float, lambda: None)
    asyncio.run(middleware(scope, AsyncMock(return_value={"type": "http.request"}), AsyncMock()))
    assert seen == [vouches]
