"""An induct station's HTTP API. A request passes the limits of `http_server`, and `server_thread` hands it to
the station's thread. There it passes `middleware`, and then a route, which puts it to the station's logic
through the `backend`."""
