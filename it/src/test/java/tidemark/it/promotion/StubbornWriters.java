package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Wait;

/** Clients that insert postings, reconnect whenever they must, and override a read-only default. */
final class StubbornWriters implements AutoCloseable {
  private static final int CLIENTS = 4;

  private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();
  private final List<CompletableFuture<Void>> clients;
  private volatile boolean writing = true;

  StubbornWriters(Database source, String role, long seed) {
    clients =
        IntStream.range(0, CLIENTS)
            .mapToObj(
                client ->
                    CompletableFuture.runAsync(
                        () -> write(source, role, new Random(seed * CLIENTS + client)),
                        task -> new Thread(task).start()))
            .toList();
  }

  /** It even poses as one of Tidemark's sessions, unless it has Tidemark's role. */
  static Connection connect(Database source, String role) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%d/%s?user=%s&ApplicationName=%s"
            .formatted(
                source.host(),
                source.port(),
                source.name(),
                role,
                role.equals("postgres") ? "client" : "tidemark+client"));
  }

  private void write(Database source, String role, Random random) {
    while (writing) {
      try (Connection connection = connect(source, role);
          Statement statement = connection.createStatement()) {
        while (writing) {
          UUID id = UUID.randomUUID();
          statement.execute("BEGIN READ WRITE; INSERT INTO postings VALUES ('" + id + "')");
          statement.execute("COMMIT");
          acknowledged.add(id.toString());
          Wait.sleep(Duration.ofMillis(random.nextInt(40)));
        }
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as("a write failed: %s", e).matches("08...|57P0.|55000");
        Wait.sleep(Duration.ofMillis(random.nextInt(100)));
      }
    }
  }

  void awaitCommits() {
    eventually(() -> assertThat(acknowledged).hasSizeGreaterThan(20));
  }

  Set<String> acknowledged() {
    return Set.copyOf(acknowledged);
  }

  void stop() {
    writing = false;
    clients.forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    stop();
  }
}
