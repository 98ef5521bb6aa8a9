package tidemark.lab.scenario;

import java.util.Locale;
import tidemark.lab.rig.CuttableProxy;
import tidemark.lab.rig.Postgres;

/** What happens to a machine in {@link FailoverScenario}, and how it returns. */
enum Fault {
  KILL,
  PAUSE,
  /** No traffic passes in either direction. */
  CUT,
  /** The machine receives from the others, but they receive nothing from it. */
  ONE_WAY,
  /** Tidemark's nodes cannot reach it, but heads and readers can. */
  HALF_CUT,
  /** Heads cannot reach it, but Tidemark's nodes can. */
  HEAD_CUT,
  /** A copy stays dead until it has been given up. */
  GIVEN_UP,
  /** A server sleeps before each flush of its log. A queue node's answers are held up instead. */
  SLOW_DISK,
  /** Every write of a server fails. It is started again once there is room. */
  FULL_DISK,
  OLD_DISK,
  EMPTY_DISK,
  /** A clean stop and start, of each machine of the role in turn. */
  ROLLING;

  void inject(Machine machine) {
    switch (this) {
      case KILL, GIVEN_UP -> machine.victim().kill().run();
      case PAUSE -> machine.victim().freezer().pause().run();
      case CUT -> machine.proxies().set(CuttableProxy.Cut.EVERYONE);
      case ONE_WAY -> machine.proxies().dropOutbound();
      case HALF_CUT -> machine.proxies().set(CuttableProxy.Cut.NODES);
      case HEAD_CUT -> machine.proxies().set(CuttableProxy.Cut.HEADS);
      case SLOW_DISK ->
          machine
              .server()
              .ifPresentOrElse(
                  server -> server.delayFlushes(true),
                  () -> machine.proxies().set(CuttableProxy.Cut.SLOW));
      case FULL_DISK -> machine.server().orElseThrow().failWrites();
      case OLD_DISK -> {
        machine.halt();
        machine.disk().restoreImage();
      }
      case EMPTY_DISK -> {
        machine.halt();
        machine.wipe().run();
      }
      case ROLLING -> machine.victim().stop().run();
    }
  }

  void undo(Machine machine) {
    switch (this) {
      case PAUSE -> machine.victim().freezer().resume().run();
      case CUT, ONE_WAY, HALF_CUT, HEAD_CUT -> machine.proxies().set(CuttableProxy.Cut.NONE);
      case SLOW_DISK -> {
        machine.server().ifPresent(server -> server.delayFlushes(false));
        machine.proxies().set(CuttableProxy.Cut.NONE);
      }
      case FULL_DISK -> machine.server().ifPresent(Postgres::restart);
      case KILL, GIVEN_UP, OLD_DISK, EMPTY_DISK, ROLLING -> machine.victim().start().run();
    }
  }

  boolean isCut() {
    return this == CUT || this == ONE_WAY || this == HALF_CUT || this == HEAD_CUT;
  }

  /** Whether the machine's data has to be verified after its return. */
  boolean losesData() {
    return this == GIVEN_UP || this == FULL_DISK || this == OLD_DISK || this == EMPTY_DISK;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
