package tidemark.node.command.promote.contents;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.copy.CopyIn;
import tidemark.node.base.postgres.RestrictedTableReader;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.postgres.TableAccess;
import tidemark.node.command.promote.contents.SourceContents.UnloggedTable;

/** Copies the contents of a closed source, as text, into tables of Tidemark's on the replica. */
public record ContentsCopy(Session source, Session replica) {
  private static final String PAGES =
      "SELECT loid, pageno::int8 * (current_setting('block_size')::int / 4), data FROM pg_largeobject";

  /** It is one transaction, which replaces what an earlier attempt has staged. */
  public void stage(SourceContents contents) throws IOException, SQLException {
    Duration usual = Duration.ofMillis(replica.connection().getNetworkTimeout());
    replica.withNetworkTimeout(Duration.ZERO).execute("BEGIN");
    for (String stale : StagedContents.tablesOn(replica)) {
      replica.execute("DROP TABLE " + stale);
    }
    for (UnloggedTable table : contents.tables()) {
      stage(table);
    }
    if (contents.largeObjects() > 0) {
      create(StagedContents.OBJECTS, "place int8 PRIMARY KEY, id oid, statements text");
      copy(Sql.load(ContentsCopy.class, "large-objects.sql"), StagedContents.OBJECTS);
      create(StagedContents.PAGES, "id oid, start int8, data bytea, PRIMARY KEY (id, start)");
      copy(PAGES, StagedContents.PAGES);
    }
    replica.execute("COMMIT");
    replica.withNetworkTimeout(usual);
  }

  private void stage(UnloggedTable table) throws IOException, SQLException {
    String staged = StagedContents.rowsOf(table);
    create(
        staged,
        IntStream.range(0, table.columns().size())
            .mapToObj("c%d text"::formatted)
            .collect(Collectors.joining(", ")));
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
        "CREATE TABLE %1$s (%2$s); SELECT tidemark.make_private('%1$s')".formatted(table, columns));
  }

  private void copy(String query, String into) throws IOException, SQLException {
    CopyIn rows = replica.copy().copyIn("COPY %s FROM STDIN".formatted(into));
    source.copyOut(
        "COPY (%s) TO STDOUT".formatted(query),
        row -> {
          try {
            rows.writeToCopy(row, 0, row.length);
          } catch (SQLException e) {
            throw new IOException("cannot write to the replica: " + e.getMessage(), e);
          }
        });
    rows.endCopy();
  }
}
