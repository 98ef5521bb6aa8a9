# After a killed promotion, `destroy`, or `promote` with an empty replica, left the source stopped

Fixed. Harm to the source.

**Found by.** A tester of the operator's tools.

**How it showed.** A planned promotion was killed after it had stopped the source, and before the fence. `destroy` then said "Removed.", left the source read-only and closed to its clients,
and dropped the only record of their privileges. A second `promote` that found the replica empty ended with 2, and left the source stopped without a word.

**Cause.** `destroy` did not look at the stop that it removed. `promote` gave the source back after every failure but one of the configuration.

**Fix.** `promote` gives it back after those too. `destroy` gives back a stop that is not final, if every head and copy answers and none is fenced: a promotion with `--source-lost`
leaves an earlier attempt's stop as it is, and two databases would take writes. In every other case it prints the statements that undo the stop. So does `promote` if nothing is left to show that the stop is its own.
The privileges come back also if another role than the promotion's runs the command.

**Cost.** `destroy` after a planned promotion prints a warning. With a server that is down, or with `--source`, the operator has to run its statements.

**Test.** `StoppedSourceTest`. That way of stopping the source has since been replaced by [closing its database](../closing-the-old-source.md), and its own tests went with it.
