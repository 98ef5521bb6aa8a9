package tidemark.lab.scenario;

import java.util.Map;
import java.util.Set;
import tidemark.lab.rig.CuttableProxy;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** The source's synchronous standby, which is promoted when the primary falls silent. */
final class SourceStandby implements AutoCloseable {
  private static final String VARIANT = "source-failover";
  private static final double GOAL_SECONDS = 5;

  private final Postgres primary;
  private final Postgres standby;

  /** Tidemark's way to the primary. A cut makes it as silent as a dead machine. */
  private final CuttableProxy toPrimary;

  /** The load's way to whichever is the primary. */
  private final CuttableProxy floating;

  private volatile boolean promoted;

  /** The primary must not have the database yet. */
  SourceStandby(Postgres primary) {
    this.primary = primary;
    Database bank = primary.createDatabase(BankSource.DATABASE);
    bank.execute("SELECT pg_create_physical_replication_slot('standby', true)");
    primary.stop();
    standby =
        primary.startStandby(
            Map.of(
                "primary_conninfo", bank.uri() + "?application_name=standby",
                "primary_slot_name", "standby",
                "hot_standby_feedback", "on",
                "sync_replication_slots", "on",
                "wal_retrieve_retry_interval", "100ms"));
    primary.configure(
        Map.of("synchronized_standby_slots", "standby", "synchronous_standby_names", "standby"));
    primary.restart();
    toPrimary = new CuttableProxy(primary::port);
    floating = new CuttableProxy(() -> (promoted ? standby : primary).port());
  }

  static Variant variant() {
    return new Variant(
        VARIANT,
        Set.of(ScenarioSource.Kind.POSTGRES),
        needs -> ThreeNodes.prepare(needs).sourceStandby(),
        run -> run.servers().sourceStandby().play(run));
  }

  /** For the load and the checker. */
  Database database() {
    return new Database(floating.port(), BankSource.DATABASE);
  }

  /** For Tidemark. */
  String uri() {
    return "postgresql://postgres@127.0.0.1:%d,127.0.0.1:%d/%s"
        .formatted(toPrimary.port(), standby.port(), BankSource.DATABASE);
  }

  private void play(ScenarioRun run) {
    Database successor = standby.database(BankSource.DATABASE);
    run.await(
        "the standby to have Tidemark's slot and the checker's",
        () -> {
          database().execute("SELECT pg_log_standby_snapshot()");
          return successor
              .value("SELECT count(*) FROM pg_replication_slots WHERE synced AND NOT temporary")
              .equals("2");
        });
    FaultEpisode.measure(
        run,
        VARIANT,
        GOAL_SECONDS,
        () -> {
          run.event("the source's primary falls silent");
          toPrimary.set(CuttableProxy.Cut.EVERYONE);
          primary.kill();
          successor.execute("SELECT pg_promote()");
          promoted = true;
          double since = run.event("its standby is promoted");
          run.sheet().seconds(VARIANT + ": follows again after", run.recover(since), GOAL_SECONDS);
        });
    ThreeNodes.loseCapture(run, VARIANT + ", then capture");
  }

  @Override
  public void close() {
    floating.close();
    toPrimary.close();
    standby.close();
  }
}
