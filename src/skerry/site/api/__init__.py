"""An induct station's HTTP API. A request passes `server`, then `gate`, then a route in `tasks`,
`outcomes` or `station`, which puts it to the station's logic through the clerk."""
