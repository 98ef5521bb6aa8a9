package tidemark.node.io.replica.versions.storage;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;
import tidemark.node.base.postgres.ExpressionBasis;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.storage.GeneratedColumnCheck;
import tidemark.node.io.replica.storage.SafeDrop;
import tidemark.node.io.replica.storage.TrustedNames;

/** The names of one source table's objects on the replica, and the SQL for its storage. */
public record TableLayout(Table table) {
  private static final Pattern NOT_PLAIN = Pattern.compile("[^a-z0-9_]");

  /** In an expression or a column's type: whatever may bring a collation other than the default. */
  private static final Pattern COLLATED = Pattern.compile("COLLATE|::name|name\\(|::[^ ]*[.]");

  public static String installScript() {
    return Sql.template(TableLayout.class, "storage.sql", Map.of("basis", ExpressionBasis.QUERY));
  }

  public String versions() {
    return object("versions");
  }

  public String current() {
    return object("current");
  }

  public String undo() {
    return object("undo");
  }

  public WriteObjects routines() {
    return new WriteObjects(this);
  }

  public IndexLayout indexes() {
    return new IndexLayout(this);
  }

  public KeyMatch keyMatch() {
    return new KeyMatch(table);
  }

  /** The name of an object in {@code tidemark_data}: readable, unique, and safe without quotes. */
  public String name(String kind) {
    String plain = NOT_PLAIN.matcher(table.name().toLowerCase(Locale.ROOT)).replaceAll("_");
    return kind + "_" + plain.substring(0, Math.min(plain.length(), 36)) + "_" + table.oid();
  }

  public String object(String kind) {
    return "tidemark_data." + name(kind);
  }

  public String create() {
    return createStorage() + routines().create();
  }

  /** The tables, without their indexes and routines. */
  public String createStorage() {
    Map<String, String> values = objects();
    values.put("id", Integer.toString(table.id()));
    values.put(
        "storage",
        Sql.list(stored(GeneratedColumnCheck::definitionOf), "CHECK (_tm_to < 0) NO INHERIT"));
    return TrustedNames.inTypesOf(table.columns())
        + TrustedNames.inKeyOf(table)
        + new GeneratedColumnCheck(table).ofAll()
        + Sql.template(TableLayout.class, "table.sql", values)
        + leaveToCollector();
  }

  /**
   * Keeps autovacuum from what the collector does. Autovacuum would do it to hundreds of tables at
   * once, and so invalidate all the workers' plans.
   */
  public String leaveToCollector() {
    return """
        ALTER TABLE %s SET (autovacuum_analyze_threshold = 2147483647);
        ALTER TABLE %s SET (autovacuum_enabled = off);
        """
        .formatted(current(), undo());
  }

  public String drop() {
    return routines().drop() + "; " + SafeDrop.of("TABLE", versions());
  }

  /** The columns that are stored, as one who only reads them declares them. */
  public String definitions() {
    return stored(c -> Sql.name(c.name()) + " " + c.type());
  }

  /** The definitions of all columns but the virtual ones, in the source's order. */
  private String stored(Function<Table.Computed, String> definition) {
    Map<Integer, String> byNumber = new TreeMap<>();
    table.columns().forEach(c -> byNumber.put(c.number(), Sql.name(c.name()) + " " + c.type()));
    table.computed().stream()
        .filter(Table.Computed::stored)
        .forEach(computed -> byNumber.put(computed.number(), definition.apply(computed)));
    return String.join(", ", byNumber.values());
  }

  /**
   * A select list that gives the named columns of a version, working out those that are virtual.
   */
  public String shown(List<String> names) {
    Map<String, String> virtual = new HashMap<>();
    for (Table.Computed computed : table.computed()) {
      if (!computed.stored()) {
        virtual.put(computed.name(), valueOf(computed, computed.expression()) + " AS ");
      }
    }
    return names.stream()
        .map(name -> virtual.getOrDefault(name, "") + Sql.name(name))
        .collect(Collectors.joining(", "));
  }

  /**
   * A value with a virtual column's type and collation. A cast would keep the collation of its
   * input, and a head cannot name the default one. So the value passes through a {@code cstring},
   * which has none.
   */
  public String valueOf(Table.Computed virtual, String expression) {
    String cast = "(%s)::%s".formatted(expression, virtual.type());
    if (virtual.type().contains(" COLLATE ")) {
      return cast;
    } else if (virtual.typeOid() == TypeOid.NAME || virtual.typeOid() == TypeOid.NAME_ARRAY) {
      return cast + " COLLATE pg_catalog.\"C\"";
    } else if (!COLLATED
        .matcher(expression + each(i -> "::" + table.columns().get(i).type()))
        .find()) {
      return cast;
    }
    String uncollated =
        switch (virtual.typeOid()) {
          case TypeOid.TEXT, TypeOid.VARCHAR -> "textin(textout(%1$s))::%2$s";
          case TypeOid.BPCHAR -> "textin(bpcharout(%1$s))::%2$s";
          // Without that setting, a null element would come back as text.
          case TypeOid.TEXT_ARRAY, TypeOid.VARCHAR_ARRAY, TypeOid.BPCHAR_ARRAY ->
              "(CASE WHEN current_setting('array_nulls')::bool THEN textin(array_out(%1$s))"
                  + " ELSE 'a virtual column needs array_nulls = on' END)::%2$s";
          default -> "%1$s";
        };
    return uncollated.formatted(cast, virtual.type());
  }

  /** The columns that the source has dropped, and that are still stored under another name. */
  public List<String> parkedColumns(Session session) throws SQLException {
    return session.texts(
        "SELECT attname FROM pg_attribute WHERE attrelid = to_regclass(?) AND attname ~ '^_tm_dropped_' ORDER BY attname",
        versions());
  }

  public String copyInWithLsn() {
    return "COPY %s (%s) FROM STDIN".formatted(current(), Sql.list(Sql.columns(table), "_tm_from"));
  }

  public String column(int position) {
    return Sql.name(table.columns().get(position).name());
  }

  public String each(IntFunction<String> expression) {
    return IntStream.range(0, table.columns().size())
        .mapToObj(expression)
        .collect(Collectors.joining(", "));
  }

  /** Such a value is short, and the source never leaves it out of an update. */
  public boolean hasFixedLength(int position) {
    return TypeOid.hasFixedLength(table.columns().get(position).typeOid());
  }

  /** For a template: the names of the table's objects, by their kinds. */
  Map<String, String> objects() {
    Map<String, String> values = new HashMap<>();
    for (String kind : List.of("versions", "current", "undo")) {
      values.put(kind, object(kind));
    }
    return values;
  }
}
