"""An induct station's HTTP API. A request passes the limits of `http_server`, then `middleware`, then a
route, which puts it to the station's logic through the `backend`."""
