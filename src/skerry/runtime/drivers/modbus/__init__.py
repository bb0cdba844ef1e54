"""Belts and chutes behind a controller that speaks Modbus TCP. docs/hardware.md has their registers."""
