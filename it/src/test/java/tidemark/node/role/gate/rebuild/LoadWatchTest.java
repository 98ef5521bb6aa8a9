package tidemark.node.role.gate.rebuild;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import tidemark.core.routing.Shard;
import tidemark.it.fixture.Servers;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

class LoadWatchTest {
  private static final String COMPUTE =
      "DO $$ BEGIN WHILE clock_timestamp() < now() + '%d s' LOOP END LOOP; END $$";

  private final DatabaseUri uri = DatabaseUri.parse(Servers.newDatabase().uri());
  private final List<Copy> targets = List.of(new Copy("main", new Shard(0, 1), 0, uri, false));
  private final LoadWatch watch = new LoadWatch(Duration.ofSeconds(1));

  /** Each try is ended as soon as it seems to hang, as it would be at the queues' cap. */
  @Test
  void aStatementThatComputesForLongerThanTheLimitGetsItsTimeAtALaterTry() {
    assertThat(seemsToHang(COMPUTE.formatted(600))).isTrue();

    eventually(() -> assertThat(seemsToHang(COMPUTE.formatted(3))).isFalse());
  }

  private boolean seemsToHang(String statement) {
    AtomicBoolean hangs = new AtomicBoolean();
    try (Scope scope = new Scope()) {
      Session load = Database.replica(uri).open(scope, "load");
      Session other = Database.replica(uri).open(scope, "test");
      String end =
          "SELECT pg_terminate_backend(%d)".formatted(load.number("SELECT pg_backend_pid()"));
      watch.start(scope, targets, () -> hangs.set(true));
      scope.spawn(
          "ending the try",
          () -> {
            eventually(() -> assertThat(hangs).isTrue());
            other.execute(end);
          });
      load.execute(statement);
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as("%s", e).isEqualTo("57P01");
    }
    return hangs.get();
  }
}
