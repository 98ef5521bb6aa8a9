package tidemark.lab.scenario;

import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Postgres;

/** A node or a database, and what can be done to it. {@code start} follows a kill or a stop. */
record FaultTarget(String name, Runnable kill, Runnable stop, Runnable start, Freezer freezer) {
  record Freezer(Runnable pause, Runnable resume) {}

  /** A restart must not hide that the process had ended by itself. */
  static FaultTarget of(ChildProcess child) {
    Runnable kill =
        () -> {
          child.requireAlive();
          child.kill();
        };
    Runnable stop =
        () -> {
          child.requireAlive();
          child.usage();
          child.stop();
        };
    return new FaultTarget(
        child.name(), kill, stop, child::restart, new Freezer(child::pause, child::resume));
  }

  static FaultTarget of(String name, Postgres server) {
    return new FaultTarget(
        name,
        server::kill,
        server::stop,
        server::restart,
        new Freezer(server::pause, server::resume));
  }
}
