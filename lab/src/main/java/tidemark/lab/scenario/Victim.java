package tidemark.lab.scenario;

import tidemark.lab.rig.Child;
import tidemark.lab.rig.Postgres;

/** A node or a database, and what can be done to it. {@code start} follows a kill or a stop. */
record Victim(String name, Runnable kill, Runnable stop, Runnable start, Freezer freezer) {
  record Freezer(Runnable pause, Runnable resume) {}

  /** A restart must not hide that the process had ended by itself. */
  static Victim of(Child child) {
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
    return new Victim(
        child.name(), kill, stop, child::restart, new Freezer(child::pause, child::resume));
  }

  static Victim of(String name, Postgres server) {
    return new Victim(
        name,
        server::kill,
        server::stop,
        server::restart,
        new Freezer(server::pause, server::resume));
  }
}
