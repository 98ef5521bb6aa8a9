package tidemark.node.command.promote.contents;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.copy.CopyIn;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.RestrictedTableReader;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.postgres.TableAccess;
import tidemark.node.command.promote.contents.SourceContents.UnloggedTable;

/**
 * Copies the contents of a closed source, as text, into tables of Tidemark's on the replica.
 *
 * @param stop the LSN at which the source has stopped, with which the tables are marked
 */
public record ContentsCopy(Session source, Session replica, Lsn stop) {
  private static final String PAGES =
      "SELECT loid, pageno::int8 * (current_setting('block_size')::int / 4), data FROM pg_largeobject";

  /** Copies the contents in one transaction, which replaces what an earlier attempt has staged. */
  public void stage(SourceContents contents) throws IOException, SQLException {
    Duration usual = Duration.ofMillis(replica.connection().getNetworkTimeout());
    replica.withNetworkTimeout(Duration.ZERO).execute("BEGIN");
    create(contents);
    for (UnloggedTable table : contents.tables()) {
      stage(table);
    }
    if (contents.largeObjects() > 0) {
      copy(Sql.load(ContentsCopy.class, "large-objects.sql"), StagedContents.OBJECTS);
      copy(PAGES, StagedContents.PAGES);
    }
    replica.execute("COMMIT");
    replica.withNetworkTimeout(usual);
  }

  /**
   * Has {@code primary} get the contents from the copy that staged them, which is chosen before the
   * fence. Another copy may have overtaken it since, or its disk may have lost the room to gather.
   */
  public static void bring(SourceContents contents, Lsn stop, List<Session> copies, Session primary)
      throws IOException, SQLException {
    if ((contents.tables().isEmpty() && contents.largeObjects() == 0)
        || !StagedContents.tablesOn(primary, stop).isEmpty()) {
      return;
    }
    for (Session holder : copies) {
      List<String> tables = StagedContents.tablesOn(holder, stop);
      if (!tables.isEmpty()) {
        ContentsCopy copy =
            new ContentsCopy(holder.withNetworkTimeout(Duration.ZERO), primary, stop);
        primary.execute("BEGIN");
        copy.create(contents);
        for (String table : tables) {
          copy.copy("TABLE " + table, table);
        }
        primary.execute("COMMIT");
        return;
      }
    }
    throw new ProblemException(
        "the copy that has the source's large objects and unlogged rows does not answer",
        "They were copied to the server that this promotion first named.",
        "Bring that server back, and run \"tidemark promote\" again.");
  }

  private void create(SourceContents contents) throws SQLException {
    for (String stale : StagedContents.tablesOn(replica)) {
      replica.execute("DROP TABLE " + stale);
    }
    for (UnloggedTable table : contents.tables()) {
      create(
          StagedContents.rowsOf(table),
          IntStream.range(0, table.columns().size())
              .mapToObj("c%d text"::formatted)
              .collect(Collectors.joining(", ")));
    }
    if (contents.largeObjects() > 0) {
      create(StagedContents.OBJECTS, "place int8 PRIMARY KEY, id oid, statements text");
      create(StagedContents.PAGES, "id oid, start int8, data bytea, PRIMARY KEY (id, start)");
    }
  }

  private void stage(UnloggedTable table) throws IOException, SQLException {
    String staged = StagedContents.rowsOf(table);
    source.execute("BEGIN; LOCK ONLY %s IN ACCESS SHARE MODE".formatted(table.name()));
    RestrictedTableReader reader =
        RestrictedTableReader.enter(source, TableAccess.of(source, table.name()));
    reader.run(
        "SELECT %s FROM ONLY %s"
            .formatted(
                table.columns().stream().map(Sql::name).collect(Collectors.joining(", ")),
                reader.relation()),
        reader.typesOf(table.columns()),
        query -> {
          copy(query, staged);
          return true;
        });
    reader.endTransaction();
  }

  private void create(String table, String columns) throws SQLException {
    replica.execute(
        "CREATE TABLE %1$s (%2$s); SELECT tidemark.make_private('%1$s'); COMMENT ON TABLE %1$s IS '%3$s'"
            .formatted(table, columns, stop));
  }

  private void copy(String query, String into) throws IOException, SQLException {
    CopyIn rows = replica.copy().copyIn("COPY %s FROM STDIN".formatted(into));
    try {
      source.copyOut(
          "COPY (%s) TO STDOUT".formatted(query),
          row -> {
            try {
              rows.writeToCopy(row, 0, row.length);
            } catch (SQLException e) {
              throw new IOException("cannot write to the replica: " + e.getMessage(), e);
            }
          });
    } catch (IOException e) {
      if (e.getCause() instanceof SQLException cause) {
        throw new SQLException(e.getMessage(), cause.getSQLState(), cause);
      }
      throw e;
    }
    rows.endCopy();
  }
}
