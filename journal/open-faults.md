# Open faults

Every known fault, miss and unfinished piece of work. Remove an entry with its fix.

## Wrong answers, losses and hangs

## Missed targets

## Not built or not tested
