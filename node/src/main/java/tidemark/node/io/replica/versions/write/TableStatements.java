package tidemark.node.io.replica.versions.write;

import java.sql.SQLException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tidemark.core.apply.Revocation;
import tidemark.core.apply.StagedChanges;
import tidemark.core.apply.TableWrites.Version;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Pipeline;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.storage.RowArray;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.write.WriteSql.Form;
import tidemark.node.io.replica.versions.write.WriteSql.Kind;

/** One table's statements on one session. Each is prepared when it is first needed. */
final class TableStatements {
  /** More rows go in further statements, so that a large batch is never in memory twice. */
  private static final int STATEMENT_BYTES = 128 << 10;

  private final Pipeline pipeline;
  private final WriteSql sql;
  private final int writeType;
  private final Map<Kind, Map<Form, String>> texts = new EnumMap<>(Kind.class);

  TableStatements(Session session, Pipeline pipeline, Table table) throws SQLException {
    this.pipeline = pipeline;
    TableLayout layout = new TableLayout(table);
    writeType = (int) session.number("SELECT ?::regtype::int8", layout.routines().writeType());
    sql = new WriteSql(layout, layout.parkedColumns(session));
  }

  TableLayout layout() {
    return sql.layout();
  }

  List<String> parked() {
    return sql.parked();
  }

  /** The OID of the table's write type, which every change to its storage makes anew. */
  int writeType() {
    return writeType;
  }

  /** The buffer is free again afterwards. */
  void add(Kind kind, List<Version> versions, ByteWriter buffer) throws SQLException {
    for (int from = 0; from < versions.size(); ) {
      if (from > 0) {
        pipeline.flush();
      }
      RowArray rows = new RowArray(buffer);
      int count = 0;
      while (from + count < versions.size() && rows.lengthInBytes() < STATEMENT_BYTES) {
        rows.add(versions.get(from + count++));
      }
      add(kind, rows, count);
      from += count;
    }
  }

  private void add(Kind kind, RowArray rows, int count) throws SQLException {
    String text = text(kind, formOf(rows));
    if (kind == Kind.INSERT || kind == Kind.PASSING) {
      pipeline.add(text, rows.copied());
    } else {
      pipeline.addChecked(text, found -> requireAll(count, found), rows.copied());
    }
  }

  void revoke(Revocation revocation) throws SQLException {
    RowArray keys =
        RowArray.of(
            revocation.keys().stream().map(key -> new Version(key, Lsn.ZERO, Lsn.MAX)).toList());
    pipeline.add(
        text(revocation.table().isKeyless() ? Kind.REVOKE_KEYLESS : Kind.REVOKE, formOf(keys)),
        keys,
        revocation.ranges().stream()
            .map(range -> "[" + range.first() + "," + range.last() + "]")
            .collect(Collectors.joining(",", "{", "}")));
  }

  void handOver(StagedChanges.HandOver step) throws SQLException {
    pipeline.add(
        text(Kind.HAND_OVER, Form.PLAIN),
        step.handover(),
        step.commit().lsn().bits(),
        step.commit().micros(),
        RowArray.of(List.of(new Version(step.key(), Lsn.ZERO, Lsn.MAX))));
  }

  void close() {
    texts.values().forEach(forms -> forms.values().forEach(pipeline::close));
  }

  private static Form formOf(RowArray rows) {
    if (rows.isSegmented()) {
      return Form.WITH_LARGE_VALUES;
    }
    return rows.hasUnchangedToast() ? Form.WITH_UNCHANGED_VALUES : Form.PLAIN;
  }

  private void requireAll(int expected, long found) throws SQLException {
    if (found != expected) {
      throw new SQLException(
          "%d of the rows that the source changed are missing from table %s"
              .formatted(expected - found, layout().table().qualifiedName()),
          RowWriter.MISSING_ROWS);
    }
  }

  private String text(Kind kind, Form form) {
    return texts
        .computeIfAbsent(kind, unused -> new EnumMap<>(Form.class))
        .computeIfAbsent(form, unused -> sql.statement(kind, form));
  }
}
