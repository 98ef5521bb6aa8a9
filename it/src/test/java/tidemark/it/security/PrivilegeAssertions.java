package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import tidemark.lab.rig.Database;
import tidemark.node.base.postgres.Session;

/** What a role must not be able to do. */
final class PrivilegeAssertions {

  private PrivilegeAssertions() {}

  static void checkReader(Session reader, Database replica) throws SQLException {
    assertThat(reader.text("SELECT count(*) FROM public.accounts")).isEqualTo("200");
    assertThat(reader.texts("SELECT channel FROM tidemark.progress")).hasSize(4);
    List<String> storage =
        replica.rows(
            """
                SELECT 'TABLE ' || oid::regclass FROM pg_class
                WHERE relnamespace = 'tidemark_data'::regnamespace AND relkind = 'r'
                UNION ALL
                SELECT format('SELECT %s(%s)', oid::regproc, rtrim(repeat('NULL,', pronargs), ','))
                FROM pg_proc WHERE pronamespace = 'tidemark_data'::regnamespace
                """);
    assertThat(storage)
        .anyMatch(sql -> sql.contains("undo_"))
        .anyMatch(sql -> sql.contains("assemble"));
    storage.forEach(sql -> assertDenied(reader, sql));
    assertDenied(reader, "UPDATE tidemark.consistent SET lsn = 0");
    assertDenied(reader, "DELETE FROM tidemark.serving");
    assertDenied(reader, "LOCK tidemark.consistent");
    assertDenied(reader, "CREATE TABLE tidemark.planted ()");
    assertDenied(reader, "DROP VIEW public.accounts");
    assertThatThrownBy(() -> reader.execute("DELETE FROM public.accounts"))
        .isInstanceOf(SQLException.class);
  }

  static void assertDenied(Session session, String sql) {
    assertThatThrownBy(() -> session.execute("BEGIN; " + sql), sql.replace("%", "%%"))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).as(sql).isEqualTo("42501"));
    try {
      session.execute("ROLLBACK");
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }
}
