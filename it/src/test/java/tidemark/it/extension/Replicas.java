package tidemark.it.extension;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import tidemark.core.Problem;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.ExtensionLibrary;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Postgres.Version;
import tidemark.node.io.replica.extension.Extension;

/** Servers that have preloaded the library, and databases in which it is installed. */
final class Replicas {
  /** An ordinary role, which owns each database. */
  static final String OWNER = "bank";

  static final Version NEWEST = Version.DEFAULT;

  private static final Map<Version, Postgres> SHARED = new TreeMap<>();
  private static final AtomicInteger DATABASES = new AtomicInteger();

  private Replicas() {}

  static List<Version> all() {
    return List.of(Version.V15, Version.V16, Version.V17, Version.V18);
  }

  static List<Version> oldestAndNewest() {
    return List.of(Version.V15, Version.V18);
  }

  /** A server of the caller's own. Without a compiler or headers the test is skipped, but in CI. */
  static Postgres start(Version version, Map<String, String> settings) {
    Optional<Problem> missing = ExtensionLibrary.missing(version);
    assumeTrue(missing.isEmpty() || System.getenv("CI") != null, () -> missing.get().toString());
    Map<String, String> all = new HashMap<>(ExtensionLibrary.settings(version));
    all.put("shared_buffers", "32MB");
    all.putAll(settings);
    Postgres server = Postgres.start(version, all);
    server.database("postgres").execute("CREATE ROLE " + OWNER);
    return server;
  }

  static Database newDatabase() {
    return newDatabase(NEWEST);
  }

  static Database newDatabase(Version version) {
    return newDatabase(shared(version), "");
  }

  static Database newDatabase(Postgres server, String options) {
    String name = "replica_" + DATABASES.incrementAndGet();
    server
        .database("postgres")
        .execute("CREATE DATABASE %s OWNER %s %s".formatted(name, OWNER, options));
    Database database = server.database(name);
    database.execute(
        "CREATE SCHEMA tidemark_data; GRANT USAGE ON SCHEMA tidemark_data TO PUBLIC",
        Extension.OWN_SESSION,
        Extension.INSTALL,
        "CREATE EXTENSION amcheck");
    return database;
  }

  static synchronized Postgres shared(Version version) {
    return SHARED.computeIfAbsent(
        version, unused -> start(version, Map.of("max_worker_processes", "200")));
  }
}
