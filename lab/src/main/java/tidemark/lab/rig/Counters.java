package tidemark.lab.rig;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Moves a server's counters of transaction ids and OIDs to where years of work would take them.
 * Each step restarts the server, which must have no replication slot yet.
 *
 * @param resetwal a {@code pg_resetwal} of the server's major version; the fetched servers lack it
 */
public record Counters(Postgres server, Path resetwal) {
  /** After this many, both kinds of number repeat. */
  public static final long LAP = 1L << 32;

  /** Well below the half lap at which PostgreSQL stops to protect unfrozen rows. */
  private static final long LONGEST_STEP = 1_500_000_000;

  private static final int IDS_PER_STATUS_FILE = 1 << 20;

  /** Goes on to this 64-bit id, and freezes all rows on the way, as autovacuum would. */
  public void advanceTransactionIds(long target) {
    Database postgres = server.database("postgres");
    postgres.execute("ALTER DATABASE template0 ALLOW_CONNECTIONS true");
    while (true) {
      postgres
          .rows("SELECT datname FROM pg_database")
          .forEach(name -> server.database(name).execute("VACUUM FREEZE"));
      long now = Long.parseLong(postgres.value("SELECT pg_snapshot_xmax(pg_current_snapshot())"));
      if (now >= target) {
        break;
      }
      long next = Math.min(target, now + LONGEST_STEP);
      reset("--epoch=" + next / LAP, "--next-transaction-id=" + next % LAP, "-u", "" + now % LAP);
      addStatusFile(next % LAP / IDS_PER_STATUS_FILE);
      server.restart();
    }
    postgres.execute("ALTER DATABASE template0 ALLOW_CONNECTIONS false");
  }

  public void setNextOid(long oid) {
    reset("--next-oid=" + oid);
    server.restart();
  }

  private void reset(String... options) {
    server.stop();
    List<String> command = new ArrayList<>(List.of(resetwal.toString()));
    command.addAll(List.of(options));
    command.add(server.dataFolder().toString());
    Host.run(Host.unprivileged(command));
  }

  /** The server expects the page of the next id in {@code pg_xact}, at two bits an id. */
  private void addStatusFile(long number) {
    Path file = server.dataFolder().resolve("pg_xact/%04X".formatted(number));
    try {
      Files.write(file, new byte[IDS_PER_STATUS_FILE / 4]);
      Host.handOver(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
