package tidemark.lab.scenario;

import java.util.List;

/** The machines that can stand in for each other in one role, as seen from outside. */
interface RoleMachines {
  List<Machine> machines();

  /** Whether the cluster relies on this one now. It must not hang if the machine does. */
  boolean isAtWork(Machine machine);

  /** Whether the others are known to have taken over from it. */
  default boolean isReplaced(Machine machine) {
    return machines().stream()
        .anyMatch(other -> !other.name().equals(machine.name()) && isAtWork(other));
  }

  /** Waits until it could take over. */
  void awaitReady(Machine machine);
}
