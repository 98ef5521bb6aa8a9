package tidemark.core.simulation;

/** A row's columns outside its key. No two writes have the same {@code small}. */
record Values(String small, String large) {
  @Override
  public String toString() {
    return small + "/" + (large.length() > 20 ? large.length() + " bytes" : large);
  }
}
