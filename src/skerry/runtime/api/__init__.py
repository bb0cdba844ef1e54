"""An induct station's HTTP API. A request passes `connection_limits`, then `middleware`, then a route, which
puts it to the station's logic through the `backend`."""
