package tidemark.core.simulation;

/**
 * A machine, as the network knows it.
 *
 * @param site the number of the site in whose data centre it stands
 */
record Host(int number, String name, int site) {
  @Override
  public String toString() {
    return name;
  }
}
