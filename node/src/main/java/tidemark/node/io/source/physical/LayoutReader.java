package tidemark.node.io.source.physical;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.core.wal.tuple.RelationFile;
import tidemark.core.wal.tuple.SourceLayouts;
import tidemark.core.wal.tuple.SourceLayouts.WatchedCatalog;
import tidemark.core.wal.tuple.TableLayout;
import tidemark.core.wal.tuple.UndecodableWalException;
import tidemark.core.wal.tuple.UndecodableWalException.Reason;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * Reads how the published tables are stored, from one snapshot of the source's catalogs. It needs
 * no privilege and holds no lock on a user's table.
 */
public final class LayoutReader {
  /** What is true of the whole database in the snapshot. */
  private record DatabaseState(
      SourceLayouts.Server server,
      SourceLayouts.Snapshot snapshot,
      Lsn readAt,
      int defaultTablespace,
      boolean plainPublications,
      boolean publishesGenerated) {

    RelationFile file(ResultSet row, String tablespaceColumn, String filenodeColumn)
        throws SQLException {
      int tablespace = oid(row, tablespaceColumn);
      return new RelationFile(
          tablespace == 0 ? defaultTablespace : tablespace, oid(row, filenodeColumn));
    }
  }

  /**
   * The layouts, and their digest.
   *
   * @param sha256 is the same for two readings only if they differ in nothing but their snapshot
   */
  public record Reading(SourceLayouts layouts, String sha256) {}

  private final Session session;

  /** One for each row, so that the order of the rows does not matter. */
  private final List<String> rowDigests = new ArrayList<>();

  private LayoutReader(Session session) {
    this.session = session;
  }

  /**
   * Checks the server against the allow-list of releases, platforms, block sizes and encodings.
   *
   * @throws UndecodableWalException if it is not on that list
   */
  public static void checkServer(Session session) throws SQLException {
    String obstacle = session.text(Sql.load(LayoutReader.class, "server-obstacle.sql"));
    if (obstacle != null) {
      throw new UndecodableWalException(Reason.UNSUPPORTED_SERVER, obstacle);
    }
  }

  /**
   * Reads the layouts of all tables in these publications.
   *
   * @param session in autocommit, with Tidemark's settings and no cursor of its own
   * @throws SQLException with SQLSTATE 55P03 if a catalog is locked; the session can try again
   * @throws UndecodableWalException if the server or a publication is not on the allow-list
   */
  public static Reading read(Session session, List<String> publications) throws SQLException {
    checkServer(session);
    openCursors(session, publications);
    try {
      return new LayoutReader(session).fetch(publications);
    } finally {
      if (!session.connection().isClosed()) {
        session.execute("CLOSE ALL");
      }
    }
  }

  private static void openCursors(Session session, List<String> publications) throws SQLException {
    String names =
        publications.stream()
            .map(Sql::literal)
            .collect(Collectors.joining(", ", "ARRAY[", "]::name[]"));
    String usedTypes =
        Sql.template(LayoutReader.class, "used-types.sql", Map.of("publications", names));
    try {
      session.execute(
          Sql.template(
              LayoutReader.class,
              "layouts.sql",
              Map.of("publications", names, "used_types", usedTypes)));
    } catch (SQLException failure) {
      if (!session.connection().isClosed()) {
        session.execute("ROLLBACK");
      }
      throw failure;
    }
  }

  private Reading fetch(List<String> publications) throws SQLException {
    DatabaseState database =
        session.first("FETCH ALL FROM layout_server", LayoutReader::database).orElseThrow();
    if (!database.plainPublications()) {
      throw new UndecodableWalException(
          Reason.UNSUPPORTED_TABLE, "one of Tidemark's publications has been altered or dropped");
    }
    TypeCatalog types =
        new TypeCatalog(
            database.server().majorVersion(),
            fetchAll("layout_types", TypeCatalog.TypeRow::read),
            fetchAll("layout_attributes", TypeCatalog.AttributeRow::read));
    SourceLayouts layouts =
        new SourceLayouts(
            database.server(),
            database.snapshot(),
            database.readAt(),
            fetchAll("layout_tables", row -> table(row, database, types)),
            fetchAll("layout_catalogs", row -> catalog(row, database)),
            types.rowTypeRelations());
    Collections.sort(rowDigests);
    List<Object> all =
        List.of(
            publications,
            database.server(),
            database.defaultTablespace(),
            database.publishesGenerated(),
            rowDigests);
    return new Reading(layouts, Hashing.sha256().hashString(all.toString(), UTF_8).toString());
  }

  private <T> List<T> fetchAll(String cursor, Session.RowReader<T> reader) throws SQLException {
    return session.list(
        "FETCH ALL FROM " + cursor,
        row -> {
          rowDigests.add(digestOf(row));
          return reader.read(row);
        });
  }

  private static String digestOf(ResultSet row) throws SQLException {
    Hasher digest = Hashing.sha256().newHasher();
    for (int column = row.getMetaData().getColumnCount(); column > 0; column--) {
      String value = row.getString(column);
      digest
          .putInt(value == null ? -1 : value.length())
          .putUnencodedChars(Strings.nullToEmpty(value));
    }
    return digest.hash().toString();
  }

  private static DatabaseState database(ResultSet row) throws SQLException {
    Set<Integer> inProgress =
        Arrays.stream((Long[]) row.getArray("in_progress").getArray())
            .map(Long::intValue)
            .collect(Collectors.toUnmodifiableSet());
    return new DatabaseState(
        new SourceLayouts.Server(
            row.getInt("version"),
            row.getLong("system_identifier"),
            oid(row, "database"),
            row.getLong("bytes_per_wal_segment")),
        new SourceLayouts.Snapshot((int) row.getLong("xmax"), inProgress),
        Lsn.parse(row.getString("read_at")),
        oid(row, "dattablespace"),
        row.getBoolean("plain_publications"),
        row.getBoolean("publishes_generated"));
  }

  private static TableLayout table(ResultSet row, DatabaseState database, TypeCatalog types)
      throws SQLException {
    int toastOid = oid(row, "toast_oid");
    RelationFile toastFile = database.file(row, "toast_tablespace", "toast_filenode");
    return new TableLayout(
        oid(row, "oid"),
        row.getString("nspname"),
        row.getString("relname"),
        database.file(row, "reltablespace", "relfilenode"),
        toastOid == 0
            ? Optional.empty()
            : Optional.of(new TableLayout.ToastTable(toastOid, toastFile)),
        row.getString("relreplident").charAt(0),
        types.tableColumns(oid(row, "oid"), database.publishesGenerated()),
        Optional.ofNullable(row.getString("obstacle")));
  }

  private static WatchedCatalog catalog(ResultSet row, DatabaseState database) throws SQLException {
    return new WatchedCatalog(
        oid(row, "oid"),
        row.getString("relname"),
        database.file(row, "reltablespace", "relfilenode"),
        row.getBoolean("per_relation"));
  }

  private static int oid(ResultSet row, String column) throws SQLException {
    return (int) row.getLong(column);
  }
}
