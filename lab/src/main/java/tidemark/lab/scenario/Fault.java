package tidemark.lab.scenario;

import java.util.Locale;

/** What befalls a machine in {@link Failover}, and how it returns. */
enum Fault {
  KILL,
  PAUSE,
  /** Nothing reaches it through its wire. */
  CUT,
  /** Tidemark's nodes cannot reach it, but heads and readers can. */
  HALF_CUT,
  /** Heads cannot reach it, but Tidemark's nodes can. */
  HEAD_CUT,
  /** A copy stays dead until it has been given up. */
  GIVEN_UP,
  OLD_DISK,
  EMPTY_DISK,
  /** A clean stop and start, of each machine of the role in turn. */
  ROLLING;

  void strike(Machine machine) {
    switch (this) {
      case KILL, GIVEN_UP -> machine.victim().kill().run();
      case PAUSE -> machine.victim().freezer().pause().run();
      case CUT -> machine.wire().orElseThrow().cut();
      case HALF_CUT -> machine.wire().orElseThrow().cutFromNodes();
      case HEAD_CUT -> machine.wire().orElseThrow().cutFromHeads();
      case OLD_DISK -> {
        machine.halt().run();
        machine.disk().restoreImage();
      }
      case EMPTY_DISK -> {
        machine.halt().run();
        machine.wipe().run();
      }
      case ROLLING -> machine.victim().stop().run();
    }
  }

  void undo(Machine machine) {
    switch (this) {
      case PAUSE -> machine.victim().freezer().resume().run();
      case CUT, HALF_CUT, HEAD_CUT -> machine.wire().orElseThrow().heal();
      case KILL, GIVEN_UP, OLD_DISK, EMPTY_DISK, ROLLING -> machine.victim().start().run();
    }
  }

  boolean isCut() {
    return this == CUT || this == HALF_CUT || this == HEAD_CUT;
  }

  /** Whether what the machine holds after its return has yet to be shown right. */
  boolean losesData() {
    return this == GIVEN_UP || this == OLD_DISK || this == EMPTY_DISK;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
