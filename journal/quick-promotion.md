# A quick promotion

## The problem
A planned promotion stopped writes for 53 s on 284 tables and 183 s on 1,008. A standby needs half a second.

## Measured
