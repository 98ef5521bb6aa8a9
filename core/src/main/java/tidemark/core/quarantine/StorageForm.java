package tidemark.core.quarantine;

/** How much of a relation's definition a server holds. Each form asks less than the one before. */
public enum StorageForm {
  /** As the source describes it. */
  FULL,
  /** Closed, and left as it was before a schema change that could not get its locks. */
  OUTDATED,
  /** Closed and empty, with the right columns, but without key, indexes or generated values. */
  STAND_IN,
  /**
   * Like {@code STAND_IN}, but without collations, and with text for every type that is not built
   * in.
   */
  PLAIN,
  /** Nothing. A placeholder keeps its name, where readers connect. */
  ABSENT;

  StorageForm next() {
    return switch (this) {
      case FULL, OUTDATED -> STAND_IN;
      case STAND_IN -> PLAIN;
      case PLAIN, ABSENT -> ABSENT;
    };
  }
}
