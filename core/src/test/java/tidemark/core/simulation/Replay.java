package tidemark.core.simulation;

/** Runs one kind and seed without JUnit, for it/known-issues, and prints how it failed. */
final class Replay {
  private Replay() {}

  public static void main(String[] arguments) {
    Simulation.run(Scenario.Kind.valueOf(arguments[0]), Long.parseLong(arguments[1]), Sabotage.NONE)
        .failure()
        .ifPresent(System.out::println);
  }
}
