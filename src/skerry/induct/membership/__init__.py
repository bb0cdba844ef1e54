"""Which induct stations the site has: confirming the plan, retiring a station, and writing one off."""
