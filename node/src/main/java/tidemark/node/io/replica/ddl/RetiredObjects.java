package tidemark.node.io.replica.ddl;

import java.security.SecureRandom;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.core.Invariant;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;
import tidemark.core.schema.UserType;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.storage.PrivateObjects;

/**
 * Sets aside the objects that a schema change no longer needs, under names that contain its LSN.
 * Nothing is dropped before that LSN is published: until then, a promotion may have to revert the
 * change.
 *
 * @param number distinguishes the schema changes of one transaction
 */
public record RetiredObjects(Lsn since, long number) {
  private static final SecureRandom RANDOM = new SecureRandom();

  private static final Pattern QUALIFIED =
      Pattern.compile("(\"(?:[^\"]|\"\")+\"|[^.\"]+)\\.(.+)", Pattern.DOTALL);

  /**
   * Moves the tables, types or collations, which must share a schema, to a new one of their own.
   */
  public void retire(String kind, int id, List<String> names, ReversibleScript steps) {
    String schema = schemaFor(id);
    steps.add(PrivateObjects.createSchema(schema), "DROP SCHEMA IF EXISTS " + schema);
    for (String name : names) {
      Matcher parts = QUALIFIED.matcher(name);
      Invariant.check(parts.matches(), "a name has a schema");
      steps.add(
          move(kind, name, schema), move(kind, schema + "." + parts.group(2), parts.group(1)));
    }
  }

  /** Another role could guess the rest of the name, and take it first. */
  private String schemaFor(int id) {
    return "tidemark_retired_%d_%d_%08x_%s"
        .formatted(since.bits(), number, RANDOM.nextInt(), Integer.toUnsignedString(id));
  }

  /** A new type is not dropped when its commit is taken back: a user's table may use it by then. */
  private String revert(UserType type) {
    String schema = schemaFor(type.id()) + "_undone";
    return PrivateObjects.createSchema(schema) + "; " + move(type.keyword(), type.name(), schema);
  }

  /** The statement that moves a table, a type or a collation to another schema. */
  public static String move(String kind, String name, String schema) {
    if (!kind.equals("TYPE")) {
      return "ALTER %s %s SET SCHEMA %s"
          .formatted(kind.equals("TABLE") ? "TABLE IF EXISTS" : kind, name, schema);
    }
    Map<String, String> values = Map.of("type", Sql.literal(name), "schema", Sql.literal(schema));
    return "DO " + Sql.literal(Sql.template(RetiredObjects.class, "move-type.sql", values));
  }

  /** What a sweep has left undone. */
  public enum Remaining {
    NOTHING,
    MORE
  }

  /** The statement that opens a new type's schema to the source's readers. */
  public static String grantingEarly(UserType type) {
    return "SELECT tidemark_data.grant_type_early(%s)".formatted(Sql.literal(type.name()));
  }

  /** Moves the broken types out of the way, and creates or extends the others. */
  public void changeTypes(CatalogDiff diff, ReversibleScript steps) {
    changeTypes(diff, UnaryOperator.identity(), steps);
  }

  /** {@code asCreated} may give a new enum further labels. */
  public void changeTypes(
      CatalogDiff diff, UnaryOperator<UserType> asCreated, ReversibleScript steps) {
    Set<Integer> broken = diff.brokenTypes();
    Map<Integer, UserType> kept = new HashMap<>();
    for (UserType type : diff.before().types()) {
      if (!broken.contains(type.id())) {
        kept.put(type.id(), type);
      } else if (type.own()) {
        retire(type.keyword(), type.id(), List.of(type.name()), steps);
      }
    }
    for (UserType type : diff.after().types()) {
      if (kept.containsKey(type.id())) {
        addLabels(kept.get(type.id()).labels(), type, steps);
      } else if (!type.statement().isEmpty()) {
        steps.add(asCreated.apply(type).statement(), type.own() ? revert(type) : "");
        steps.add(grantingEarly(type), "");
        if (type.own() && !type.collation() && type.keptAsText().isEmpty()) {
          steps.add(
              "SELECT tidemark_data.keep_carried_type(%d, %s)"
                  .formatted(type.id(), Sql.literal(type.name())),
              "");
        }
      }
    }
  }

  /** Gives an enum the labels that it has gained. */
  public static void addLabels(List<String> known, UserType type, ReversibleScript steps) {
    for (int i = 0; i < type.labels().size(); i++) {
      if (!known.contains(type.labels().get(i))) {
        String place =
            i > 0
                ? " AFTER " + Sql.literal(type.labels().get(i - 1))
                : known.isEmpty() ? "" : " BEFORE " + Sql.literal(known.get(0));
        steps.add(
            "ALTER TYPE %s ADD VALUE IF NOT EXISTS %s%s"
                .formatted(type.name(), Sql.literal(type.labels().get(i)), place),
            "");
      }
    }
  }

  /** The name under which a dropped column is <em>parked</em>. Its values still go to undo. */
  public String parked(Table.Column column) {
    return "_tm_dropped_%d_%d".formatted(since.bits(), column.number());
  }

  /**
   * Destroys all that was retired at or below the bound, except what users' own objects still need.
   * The caller holds off barriers.
   *
   * @param tables the names of storage that is due too, and was left in place
   * @param most how many objects to drop at most; each takes a dozen locks or more
   * @param kept the OIDs of objects that must stay as they are
   */
  public static Remaining sweep(
      Session session, Lsn bound, List<String> tables, int most, List<Long> kept)
      throws SQLException {
    List<String> drops =
        session.texts(
            Sql.load(RetiredObjects.class, "retired.sql"),
            tables.toArray(String[]::new),
            bound.bits(),
            kept.stream().mapToLong(Long::longValue).toArray(),
            most);
    for (String drop : drops) {
      session.execute(drop);
    }
    return drops.size() < most ? Remaining.NOTHING : Remaining.MORE;
  }

  /** The statement that frees a type's name, if it was carried before a table needed it. */
  public static String yieldingTo(UserType type) {
    return type.collation()
        ? ""
        : "SELECT tidemark_data.yield_name(%s);\n".formatted(Sql.literal(type.name()));
  }
}
