package tidemark.node.io.replica.write;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import tidemark.core.apply.Revocation;
import tidemark.core.apply.StagedChanges;
import tidemark.core.apply.TableWrites.Version;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Pipeline;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.layout.RowArray;
import tidemark.node.io.replica.layout.TableLayout;
import tidemark.node.io.replica.write.WriteSql.Form;
import tidemark.node.io.replica.write.WriteSql.Kind;

/** One table's statements on one session. Each is prepared when it is first needed. */
final class TableStatements {
  /** Up to this many rows, a statement for each costs less than one for all. */
  private static final int MAX_SINGLE_ROWS = 3;

  private static final int FIRST_VERSION_WITH_RETURNING_OLD = 18;

  /** Java decodes to this what is not UTF-8. The server has to see such bytes, and reject them. */
  private static final char REPLACEMENT_CHARACTER = 0xfffd;

  /** The row of {@code describe.sql}. */
  private record Description(int writeType, List<Integer> types, boolean plain) {}

  private final Pipeline pipeline;
  private final WriteSql sql;
  private final Description description;
  private final boolean returnsOld;
  private final Map<Kind, Map<Form, String>> texts = new EnumMap<>(Kind.class);

  TableStatements(Session session, Pipeline pipeline, Table table) throws SQLException {
    this.pipeline = pipeline;
    TableLayout layout = new TableLayout(table);
    description =
        session
            .list(
                Sql.load(TableStatements.class, "describe.sql"),
                row ->
                    new Description(
                        row.getInt(1),
                        List.of((Integer[]) row.getArray(2).getArray()),
                        row.getBoolean(3)),
                layout.routines().writeType())
            .get(0);
    sql = new WriteSql(layout, layout.parkedColumns(session));
    returnsOld =
        session.connection().getMetaData().getDatabaseMajorVersion()
            >= FIRST_VERSION_WITH_RETURNING_OLD;
  }

  TableLayout layout() {
    return sql.layout();
  }

  List<String> parked() {
    return sql.parked();
  }

  /** The OID of the table's write type, which every change to its storage makes anew. */
  int writeType() {
    return description.writeType();
  }

  void add(Kind kind, List<Version> versions) throws SQLException {
    if (versions.isEmpty()) {
      return;
    }
    Optional<List<Object[]>> singles =
        versions.size() <= MAX_SINGLE_ROWS && description.plain() && kind != Kind.DELETE_KEYLESS
            ? asParameters(versions)
            : Optional.empty();
    if (singles.isPresent()) {
      for (Object[] parameters : singles.get()) {
        add(kind, Form.ONE_ROW, 1, parameters);
      }
    } else {
      RowArray rows = RowArray.of(versions);
      add(kind, rows.isSegmented() ? Form.SEGMENTS : Form.LITERALS, versions.size(), rows);
    }
  }

  void revoke(Revocation revocation) throws SQLException {
    RowArray keys =
        RowArray.of(
            revocation.keys().stream().map(key -> new Version(key, Lsn.ZERO, Lsn.MAX)).toList());
    pipeline.add(
        text(
            revocation.table().isKeyless() ? Kind.REVOKE_KEYLESS : Kind.REVOKE,
            keys.isSegmented() ? Form.SEGMENTS : Form.LITERALS),
        keys,
        revocation.ranges().stream()
            .map(range -> "[" + range.first() + "," + range.last() + "]")
            .collect(Collectors.joining(",", "{", "}")));
  }

  void handOver(StagedChanges.HandOver step) throws SQLException {
    pipeline.add(
        text(Kind.HAND_OVER, Form.LITERALS),
        step.handover(),
        step.commit().lsn().bits(),
        step.commit().micros(),
        RowArray.of(List.of(new Version(step.key(), Lsn.ZERO, Lsn.MAX))));
  }

  void close() {
    texts.values().forEach(forms -> forms.values().forEach(pipeline::close));
  }

  private void add(Kind kind, Form form, int rows, Object... parameters) throws SQLException {
    if (kind == Kind.INSERT || kind == Kind.PASSING) {
      pipeline.add(text(kind, form), parameters);
    } else {
      pipeline.addChecked(text(kind, form), found -> requireAll(rows, found), parameters);
    }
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
        .computeIfAbsent(form, unused -> sql.statement(kind, form, returnsOld));
  }

  /** Each version in the form {@code ONE_ROW}; empty if any has a value that this cannot carry. */
  private Optional<List<Object[]>> asParameters(List<Version> versions) {
    List<Object[]> all = new ArrayList<>(versions.size());
    for (Version version : versions) {
      Tuple row = version.row();
      Object[] parameters = new Object[row.columns() + 2];
      for (int column = 0; column < row.columns(); column++) {
        if (row.isLarge(column) || row.isUnchangedToast(column)) {
          return Optional.empty();
        }
        int type = description.types().get(column);
        Pipeline.Parameter value = (list, index) -> list.setNull(index, type);
        if (row.hasValue(column)) {
          String text = row.text(column);
          if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
            return Optional.empty();
          }
          value = (list, index) -> list.setStringParameter(index, text, type);
        }
        parameters[column] = value;
      }
      parameters[row.columns()] = version.from().bits();
      parameters[row.columns() + 1] = version.to().bits();
      all.add(parameters);
    }
    return Optional.of(all);
  }
}
