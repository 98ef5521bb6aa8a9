package tidemark.node.io.replica.ddl;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.apply.MissedStretch;
import tidemark.core.apply.StagedChanges;
import tidemark.core.log.ByteReader;
import tidemark.core.log.Change;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;
import tidemark.core.log.ValueFragment;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.layout.PrivateObjects;
import tidemark.node.io.replica.layout.TableLayout;

/**
 * For a table that a promotion leaves out: the changes that the copy has skipped, and its {@link
 * MissedChanges}, up to the final LSN, in a table that the operator can read. They have no rows to
 * be applied to, but they are all that is left.
 */
public record MissedListing(Session session, Lsn lsn) {
  private static final String TO_FILL =
      """
      SELECT oid::regclass::text, substring(relname FROM '\\d+$')::oid::int4 FROM pg_class
      WHERE relnamespace = 'tidemark'::regnamespace AND relname ~ '^missed_.*_\\d+$' AND relkind = 'r'
        AND to_regclass('tidemark_data.stage') IS NOT NULL
      """;

  /** {@code move} pairs the old key of a row with the insert that lacks its TOASTed values. */
  private record Line(String lsn, String change, Map<String, Object> row, long move) {}

  public static String name(Table table) {
    return "tidemark." + new TableLayout(table).name("missed");
  }

  /** The statements that make the table, empty. */
  public static String creation(Table table) {
    return "CREATE TABLE %s (lsn pg_lsn, position int8 GENERATED ALWAYS AS IDENTITY, change text, columns json, move int8); %s"
        .formatted(name(table), PrivateObjects.relation(name(table)));
  }

  /** Moves the changes into the tables that have been made. It can be repeated. */
  public void fillAll() throws SQLException {
    for (Map.Entry<String, Integer> each :
        session.list(TO_FILL, row -> Map.entry(row.getString(1), row.getInt(2)))) {
      session.execute("BEGIN");
      fillSkipped(each.getKey(), each.getValue());
      fillMissed(each.getKey(), each.getValue());
      session.execute("COMMIT");
    }
  }

  private void fillSkipped(String target, int table) throws SQLException {
    MissedChanges missed = new MissedChanges(session);
    long stream = StagedChanges.skippedStream(table);
    for (int channel : missed.channels(stream)) {
      long number = 1;
      for (Optional<byte[]> chunk = missed.chunk(stream, channel, number);
          chunk.isPresent();
          chunk = missed.chunk(stream, channel, ++number)) {
        ByteReader in = new ByteReader("a chunk of skipped changes", chunk.get());
        List<String> names = in.list(ByteReader::text);
        list(target, MissedStretch.changes(in, lsn), names);
      }
    }
    missed.forget(stream);
  }

  private void fillMissed(String target, int table) throws SQLException {
    MissedChanges missed = new MissedChanges(session);
    long stream = StagedChanges.missedStream(table);
    List<MissedStretch> stretches = missed.stretches(table, lsn);
    if (!stretches.isEmpty() && stretches.get(0).truncated()) {
      Lsn commit = new Lsn(stretches.get(0).commit());
      insert(target, List.of(new Line(commit.toString(), "TRUNCATE", Map.of(), 0)));
    }
    for (int channel : stretches.isEmpty() ? List.<Integer>of() : missed.channels(stream)) {
      long number = stretches.get(0).lastChunkBefore(channel) + 1;
      for (Optional<byte[]> chunk = missed.chunk(stream, channel, number);
          chunk.isPresent();
          chunk = missed.chunk(stream, channel, ++number)) {
        MissedStretch stretch = stretches.get(MissedStretch.indexOf(stretches, channel, number));
        list(
            target,
            stretch.read(chunk.get(), lsn, List.of()),
            stretch.table().columns().stream().map(Table.Column::name).toList());
      }
    }
    missed.forget(stream);
  }

  private void list(String target, List<MissedStretch.Committed> changes, List<String> names)
      throws SQLException {
    List<Line> lines = new ArrayList<>();
    for (MissedStretch.Committed each : changes) {
      Change change = each.change();
      String commit = each.commit().toString();
      Map<String, Object> row = columns(change, names);
      lines.add(
          switch (change.kind()) {
            case HAND_OVER -> new Line(commit, "MOVE", row, change.handover());
            case TAKE_OVER -> new Line(commit, "INSERT", row, change.handover());
            default -> new Line(commit, change.kind().name(), row, 0);
          });
    }
    insert(target, lines);
  }

  /** A closed table's catalog entry may be behind its rows. Then the columns go by position. */
  private static Map<String, Object> columns(Change change, List<String> names) {
    if (change.kind() == Change.Kind.FRAGMENT) {
      ValueFragment part = ValueFragment.of(change);
      return Map.of("of", part.name(), "offset", part.offset(), "base64", part.bytes());
    }
    Tuple row = change.row();
    boolean fits = row.columns() == names.size();
    Map<String, Object> columns = new LinkedHashMap<>();
    for (int i = 0; i < row.columns(); i++) {
      String name = fits ? names.get(i) : Integer.toString(i + 1);
      if (row.isLarge(i)) {
        columns.put(name, Map.of("fragments_of", row.large(i).name()));
      } else if (!row.isUnchangedToast(i)) {
        columns.put(name, row.hasValue(i) ? row.text(i) : null);
      }
    }
    return columns;
  }

  private void insert(String target, List<Line> lines) throws SQLException {
    session.call(
        """
        INSERT INTO %s (lsn, change, columns, move) SELECT lsn, change, "row", nullif(move, 0)
        FROM json_to_recordset(?::json) line(lsn pg_lsn, change text, "row" json, move int8)
        """
            .formatted(target),
        Json.write(lines));
  }
}
