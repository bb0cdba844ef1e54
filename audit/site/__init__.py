"""The site audit: sites as they would be deployed, broken under load and judged from a record."""
