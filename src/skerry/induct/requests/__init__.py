"""What a client or an operator asks of the station, from the API's call to its answer."""
