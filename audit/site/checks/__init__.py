"""The checks. They see only the record."""
