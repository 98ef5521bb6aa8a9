package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.source.Sources.NAME;
import static tidemark.it.source.Sources.OURS;
import static tidemark.it.source.Sources.createSource;

import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import tidemark.lab.rig.CuttableProxy;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Postgres.Version;

/** A primary, its standby, and an address that leads to one of them. */
final class PrimaryAndStandby implements AutoCloseable {
  final Postgres primary;
  final Postgres standby;
  final AtomicInteger port = new AtomicInteger();
  private final CuttableProxy proxy = new CuttableProxy(port::get);

  /** {@code awaited} is the primary's {@code synchronized_standby_slots}. */
  PrimaryAndStandby(Version version, String schema, String awaited) {
    primary = Postgres.start(version, Map.of());
    port.set(primary.port());
    createSource(primary, schema)
        .execute("SELECT pg_create_physical_replication_slot('standby', true)");
    primary.stop();
    standby =
        primary.startStandby(
            Map.of(
                "primary_conninfo", primary.database(NAME).uri(),
                "primary_slot_name", "standby",
                "hot_standby_feedback", "on",
                "wal_receiver_status_interval", "1s",
                "wal_retrieve_retry_interval", "100ms"));
    if (!awaited.isEmpty()) {
      primary.configure(Map.of("synchronized_standby_slots", awaited));
    }
    primary.restart();
  }

  Database address() {
    return new Database(proxy.port(), NAME);
  }

  /** With the standby first, so that it has to be passed over. */
  String uri() {
    return "postgresql://postgres@127.0.0.1:%d,127.0.0.1:%d/%s"
        .formatted(standby.port(), primary.port(), NAME);
  }

  /** A slot is synchronized permanently only once the original has caught up with the standby. */
  void awaitSlotOnStandby() {
    standby.configure(Map.of("sync_replication_slots", "on"));
    standby.database(NAME).execute("SELECT pg_reload_conf()");
    eventually(
        () -> {
          primary.database(NAME).execute("SELECT pg_log_standby_snapshot()", "CHECKPOINT");
          assertThat(standby.database(NAME).rows("SELECT synced AND NOT temporary" + OURS))
              .containsExactly("t");
        });
  }

  void promote() {
    assertThat(standby.database(NAME).value("SELECT pg_promote()")).isEqualTo("t");
    port.set(standby.port());
  }

  @Override
  public void close() {
    try (primary;
        standby) {
      proxy.close();
    }
  }
}
