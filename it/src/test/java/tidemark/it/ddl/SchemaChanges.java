package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.contents;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import tidemark.it.fixture.Replication;
import tidemark.lab.rig.Database;

/** What the tests of schema changes share. */
final class SchemaChanges {

  static final String SCHEMA =
      """
      CREATE TABLE t (k int PRIMARY KEY, v int);
      INSERT INTO t VALUES (1, 1), (2, 2);
      CREATE TABLE witness (k int PRIMARY KEY)
      """;

  /** What a reader can tell about the tables, which on the replica are views. */
  private static final String COLUMNS =
      """
      SELECT format('%I.%I ', nspname, relname) || string_agg(attname || ' ' || format_type(atttypid, atttypmod), ', ' ORDER BY attnum)
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid
      WHERE relkind IN ('r', 'p', 'v') AND nspname !~ '^(pg_|tidemark|information_schema)' AND attnum > 0 AND NOT attisdropped
      GROUP BY nspname, relname ORDER BY nspname COLLATE "C", relname COLLATE "C"
      """;

  private SchemaChanges() {}

  static void assertAlike(Replication replication, String step) {
    Database source = replication.source();
    assertThat(replication.replica().rows(COLUMNS)).as(step).isEqualTo(source.rows(COLUMNS));
    assertThat(contents(replication.replica(), source))
        .as(step)
        .isEqualTo(contents(source, source));
  }

  static long count(Connection connection, String table) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery("SELECT count(*) FROM " + table)) {
      row.next();
      return row.getLong(1);
    }
  }
}
