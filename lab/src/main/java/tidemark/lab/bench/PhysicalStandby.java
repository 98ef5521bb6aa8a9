package tidemark.lab.bench;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.ResourceUsage;
import tidemark.lab.rig.Wait;

/**
 * An asynchronous hot standby. It has a slot. If it sends feedback, replay neither waits for
 * readers nor cancels them; for that, the source keeps old rows while the standby is behind.
 */
final class PhysicalStandby implements Replicator {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /**
   * The LSN is read just after the snapshot is taken, so it understates the lag a little and cannot
   * be used to verify reads.
   */
  private static final String LSN_FUNCTION =
      """
      CREATE FUNCTION tidemark.consistent_lsn() RETURNS pg_lsn LANGUAGE sql
      RETURN pg_last_wal_replay_lsn()""";

  private final Database source;
  private final Postgres server;

  private PhysicalStandby(Database source, Postgres server) {
    this.source = source;
    this.server = server;
  }

  /** Restarts the primary, to copy its folder. */
  static PhysicalStandby start(Postgres primary, Database source, boolean sendsFeedback) {
    source.execute(
        "CREATE SCHEMA tidemark",
        LSN_FUNCTION,
        "SELECT pg_create_physical_replication_slot('physical', true)");
    primary.stop();
    Postgres server =
        primary.startStandby(
            Map.of(
                "primary_conninfo",
                source.uri(),
                "primary_slot_name",
                "physical",
                "hot_standby_feedback",
                sendsFeedback ? "on" : "off",
                "wal_receiver_status_interval",
                "1s"));
    primary.restart();
    return new PhysicalStandby(source, server);
  }

  Postgres server() {
    return server;
  }

  @Override
  public void stopCapture() {
    alterSystem("SET primary_conninfo = ''");
    String active = "SELECT active FROM pg_replication_slots WHERE slot_name = 'physical'";
    if (!Wait.until(TIMEOUT, () -> source.value(active).equals("f"))) {
      throw new ProblemException("the standby does not stop receiving", logTails(), "");
    }
  }

  @Override
  public void startCapture() {
    alterSystem("RESET primary_conninfo");
  }

  @Override
  public Optional<Applying> applying() {
    Database standby = server.database("postgres");
    return Optional.of(
        new Applying() {
          @Override
          public void stop() {
            standby.execute("SELECT pg_wal_replay_pause()");
          }

          @Override
          public boolean hasReceived(Lsn lsn) {
            return Lsn.parse(standby.value("SELECT pg_last_wal_receive_lsn()")).covers(lsn);
          }

          @Override
          public void start() {
            standby.execute("SELECT pg_wal_replay_resume()");
          }
        });
  }

  @Override
  public void requireHealthy() {
    if (!server.isAlive()) {
      throw new ProblemException("the standby has ended", logTails(), "");
    }
  }

  @Override
  public String logTails() {
    return server.log();
  }

  @Override
  public Map<String, ResourceUsage> usageByRole() {
    return Map.of();
  }

  /** The standby is the replica of {@link BenchServers}, which stops it. */
  @Override
  public void close() {}

  private void alterSystem(String change) {
    server.database("postgres").execute("ALTER SYSTEM " + change, "SELECT pg_reload_conf()");
  }
}
