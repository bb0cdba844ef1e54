"""Belts and chutes behind a controller that speaks Modbus TCP. docs/drivers.md has their registers."""
