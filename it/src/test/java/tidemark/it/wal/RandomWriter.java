package tidemark.it.wal;

import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import org.postgresql.PGConnection;
import tidemark.lab.rig.Database;

/** One session that runs random transactions, with every kind of write that the WAL can hold. */
final class RandomWriter implements Callable<Void> {
  static final String SCHEMA =
      """
      CREATE TYPE mood AS ENUM ('calm', 'tense');
      CREATE TABLE keyed (id int PRIMARY KEY, n int8, body text);
      CREATE TABLE whole (id int, n int8, body text COMPRESSION pglz, mood mood DEFAULT 'calm');
      ALTER TABLE whole REPLICA IDENTITY FULL;
      CREATE TABLE parted (id int PRIMARY KEY, n int8, body text) PARTITION BY RANGE (id);
      CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (100);
      CREATE TABLE high PARTITION OF parted FOR VALUES FROM (100) TO (1000000);
      CREATE TABLE unpublished (id int PRIMARY KEY, n int8, body text);
      CREATE TABLE bulk (id int, body text);
      CREATE FUNCTION noise(int) RETURNS text LANGUAGE sql
        RETURN (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, $1));
      CREATE PUBLICATION everything FOR TABLE keyed, whole, low, high, bulk""";

  private static final String[] TABLES = {"keyed", "whole", "parted", "unpublished"};

  /** Inline, compressed inline, out of line, and both. */
  private static final String[] BODIES = {
    "NULL", "'short'", "noise(3)", "repeat('ab', 3000)", "noise(200)", "repeat(noise(9), 2000)"
  };

  /**
   * Duplicate keys, deadlocks, lock timeouts (two codes), and rows that moved to another partition.
   */
  private static final Set<String> CONFLICTS = Set.of("23505", "40P01", "55P03", "57014", "40001");

  private final Database database;
  private final long seed;
  private final SplittableRandom random;
  private final BooleanSupplier goesOn;
  private int preparedCount;

  RandomWriter(Database database, long seed, BooleanSupplier goesOn) {
    this.database = database;
    this.seed = seed;
    this.goesOn = goesOn;
    random = new SplittableRandom(seed);
  }

  @Override
  public Void call() throws IOException, SQLException {
    try (Connection connection = database.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("SET synchronous_commit = off");
      while (goesOn.getAsBoolean()) {
        try {
          transaction(statement);
        } catch (SQLException e) {
          if (!CONFLICTS.contains(e.getSQLState())) {
            throw e;
          }
          statement.execute("ROLLBACK");
        }
      }
    }
    return null;
  }

  private void transaction(Statement statement) throws IOException, SQLException {
    statement.execute("BEGIN; SET LOCAL lock_timeout = '20ms'");
    int depth = 0;
    for (int steps = 1 + random.nextInt(12); steps > 0; steps--) {
      int choice = random.nextInt(12);
      if (choice < 3) {
        statement.execute("SAVEPOINT s" + depth++);
      } else if (choice == 3 && depth > 0) {
        depth = random.nextInt(depth);
        statement.execute("RELEASE s" + depth);
      } else if (choice == 4 && depth > 0) {
        depth = random.nextInt(depth);
        statement.execute("ROLLBACK TO s" + depth++);
      } else if (choice == 5) {
        copy(statement.getConnection());
      } else {
        statement.execute(write());
      }
    }
    String outcome = random.nextInt(6) == 0 ? "ROLLBACK" : "COMMIT";
    if (random.nextInt(6) == 0) {
      String name = "'%s %d %d'".formatted(database.name(), seed, preparedCount++);
      statement.execute("PREPARE TRANSACTION " + name);
      statement.execute(outcome + " PREPARED " + name);
    } else {
      statement.execute(outcome);
    }
  }

  private String write() {
    String table = TABLES[random.nextInt(TABLES.length)];
    String body = BODIES[random.nextInt(BODIES.length)];
    int id = random.nextInt(200);
    String insert =
        "INSERT INTO %s AS t (id, n, body) VALUES (%d, 0, %s)".formatted(table, id, body);
    return switch (random.nextInt(9)) {
      case 0, 1 -> insert + " ON CONFLICT DO NOTHING";
      case 2 ->
          table.equals("whole") ? insert : insert + " ON CONFLICT (id) DO UPDATE SET n = t.n + 1";
      case 3 -> "UPDATE %s SET n = n + 1 WHERE id = %d".formatted(table, id);
      case 4 -> "UPDATE %s SET body = %s WHERE id = %d".formatted(table, body, id);
      case 5 -> "UPDATE %s SET id = %d WHERE id = %d".formatted(table, random.nextInt(200), id);
      case 6 -> "DELETE FROM %s WHERE id IN (%d, %d)".formatted(table, id, id + 1);
      case 7 -> "SELECT FROM %s WHERE id = %d FOR SHARE".formatted(table, id);
      // The second message keeps the first from tying with a row of another savepoint, which
      // PostgreSQL may then send in either order.
      default ->
          "SELECT pg_logical_emit_message(true, 'note', noise(%d)), pg_logical_emit_message(false, '', '')"
              .formatted(1 + id * id / 100);
    };
  }

  private void copy(Connection connection) throws IOException, SQLException {
    StringBuilder rows = new StringBuilder();
    for (int left = 1 + random.nextInt(100); left > 0; left--) {
      rows.append(left).append('\t');
      random.longs(random.nextInt(30) == 0 ? 400 : random.nextInt(9)).forEach(rows::append);
      rows.append('\n');
    }
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY bulk (id, body) FROM STDIN", new StringReader(rows.toString()));
  }
}
