package tidemark.it.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;

/** Unreported DDL commits between a look's listing of the tables and its reading of outlines. */
class DdlAmidALookTest {
  private static final String UNREPORTED = "BEGIN; SET LOCAL event_triggers = off; %s; COMMIT";

  /** Only the session that looks sends this; see {@code quick-rows.sql}. */
  private static final String LISTING = "other_xmin";

  /** The session sends this between a look that has passed a commit on, and the next. */
  private static final String NOTE = "commit_limit";

  /** Keeps the next look from mending at once what this one has done. */
  private static final Duration DELAY = Duration.ofMillis(200);

  @SideBySide
  @ParameterizedTest
  @ValueSource(
      strings = {"CREATE TABLE holds AS SELECT 'new' AS age", "ALTER TABLE spare RENAME TO holds"})
  void aNameThatPassesToAnotherTableIsNeverDenied(String takeName)
      throws IOException, SQLException {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE holds AS SELECT 'old' AS age; CREATE TABLE spare AS SELECT 'new' AS age",
        "CREATE TABLE other (k int PRIMARY KEY)");
    Database replica = Servers.newDatabase();
    int port = URI.create(source.uri()).getPort();
    Set<Integer> looking = ConcurrentHashMap.newKeySet();
    try (RewritingProxy proxy = new RewritingProxy(port)) {
      proxy.observe(
          (client, request) -> {
            if (request.contains(LISTING)) {
              looking.add(client);
            }
          });
      String uri = source.uri().replace(":" + port, ":" + proxy.port());
      LocalCluster cluster = Replication.usual(LocalCluster.between(uri, replica)).start();
      try (Replication replication = new Replication(source, replica, cluster);
          Connection reader = replica.connect()) {
        replication.assertSameAfter("INSERT INTO other VALUES (1)");
        replication.assertSameAfter("INSERT INTO other VALUES (2)");
        String oid = source.value("SELECT 'holds'::regclass::oid");
        String binaryOid = new String(Ints.toByteArray(Integer.parseInt(oid)), ISO_8859_1);
        AtomicBoolean doubted = new AtomicBoolean();
        AtomicBoolean swapped = new AtomicBoolean();
        proxy.observe(
            (client, request) -> {
              if (!looking.contains(client)) {
                return;
              } else if (swapped.get()) {
                LockSupport.parkNanos(DELAY.toNanos());
              } else if (request.contains(NOTE) && !doubted.getAndSet(true)) {
                // The next look is for a commit, so what it closes goes out at once. It asks for
                // the outline of that one table.
                source.execute(
                    "BEGIN; INSERT INTO other VALUES (4); GRANT SELECT ON holds TO PUBLIC; COMMIT");
              } else if (doubted.get() && (request.contains(oid) || request.contains(binaryOid))) {
                source.execute(
                    UNREPORTED.formatted("ALTER TABLE holds RENAME TO former; " + takeName));
                swapped.set(true);
              }
            });

        source.execute("INSERT INTO other VALUES (3)");
        eventually(() -> assertThat(swapped).isTrue());
        Set<String> answers = new HashSet<>();
        for (long began = System.nanoTime(); !answers.contains("new"); ) {
          assertThat(System.nanoTime() - began).as("%s", answers).isLessThan(TIMEOUT.toNanos());
          answers.add(answer(reader));
          assertThat(answers).isSubsetOf("old", "40001", "new");
        }
      }
    }
  }

  private static String answer(Connection reader) {
    try (Statement statement = reader.createStatement();
        ResultSet rows = statement.executeQuery("SELECT min(age) FROM holds")) {
      rows.next();
      return String.valueOf(rows.getString(1));
    } catch (SQLException refused) {
      return refused.getSQLState();
    }
  }
}
