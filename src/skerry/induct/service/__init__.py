"""Whether each node is in service, drained or retired, as all induct stations come to know it."""
