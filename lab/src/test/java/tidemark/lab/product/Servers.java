package tidemark.lab.product;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/**
 * Servers that tests share, each in databases of its own. They end with the JVM. A test that stops
 * a server, or holds a transaction open (which holds up everyone's new slots), starts its own.
 */
final class Servers {
  private static final Map<Postgres.Version, Postgres> RUNNING = new TreeMap<>();
  private static final AtomicInteger DATABASES = new AtomicInteger();

  private Servers() {}

  static Database newDatabase() {
    return newDatabase(Postgres.Version.NEWEST);
  }

  static Database newDatabase(Postgres.Version version) {
    return shared(version).createDatabase("test_" + DATABASES.incrementAndGet());
  }

  static Database newDatabase(String encoding) {
    Postgres server = shared(Postgres.Version.NEWEST);
    String name = "test_" + DATABASES.incrementAndGet();
    server
        .database("postgres")
        .execute("CREATE DATABASE %s TEMPLATE template0 ENCODING '%s'".formatted(name, encoding));
    return server.database(name);
  }

  private static synchronized Postgres shared(Postgres.Version version) {
    Map<String, String> settings =
        Map.of("max_connections", "900", "max_replication_slots", "200", "max_wal_senders", "100");
    return RUNNING.computeIfAbsent(version, unused -> Postgres.start(version, settings));
  }
}
