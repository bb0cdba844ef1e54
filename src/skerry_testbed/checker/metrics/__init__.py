"""The figures of a run: belt wait, allocation time, merge time and cost."""
