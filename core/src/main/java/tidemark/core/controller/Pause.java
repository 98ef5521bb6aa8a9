package tidemark.core.controller;

import tidemark.core.log.TimedLsn;

/** Where an operator has stopped the gate, and since when by the wall clock. */
public record Pause(TimedLsn at, long sinceMillis) {}
