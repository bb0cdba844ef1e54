"""No test may depend on speed, so Hypothesis is given no deadline and no check for slowness."""

from hypothesis import HealthCheck, settings

settings.register_profile("any speed", deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("any speed")
