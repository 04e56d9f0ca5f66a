# A stop lost what a rank's own alarm was to write

- **Found by** stopping a rank whose steps each set an `alarm`, with a handler that wrote a file.
- **It showed** as saved steps without their output, and no error.
- **Cause.** Only the timers of a rank's children were looked at, since its own may be a watchdog's.
- **Fix.** A step that [leaves such a timer running](../jobs-of-ranks.md#a-ranks-own-timers) fails, with the remedy for either kind.
- **Test.** `tests/gang/test_timers_of_ranks.py`.
