"""An induct station's HTTP API. A request passes `server`, then `middleware`, then a route in `task_routes`,
`outcome_stream` or `station_routes`, which puts it to the station's logic through the async station."""
