class X:
    lone = 0.0; busy = 0.3; quiet = 1.0; weaknap = 0.3; ride = 1; few = 3; award = 0; waves = 0; storm = 0
    former = 1; burst = 8.0; eager_s = 0.02; retry_s = 0.025
