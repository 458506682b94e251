# The first mends of 0.5.0

## What waits
