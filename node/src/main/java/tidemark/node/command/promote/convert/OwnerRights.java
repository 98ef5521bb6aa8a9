package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.definitions.Definitions.Author;
import tidemark.node.io.definitions.Definitions.Relation;

/**
 * Wraps a statement so that it runs with the rights of its object's owner, and not Tidemark's.
 *
 * <p>PostgreSQL evaluates users' expressions in more places than can be listed: when it opens a
 * partitioned table, parses a literal of a domain's array, or merely looks at a check. So every
 * statement that has an expression, or alters a table that may have one, goes through here. See
 * {@code run-as.sql}. Only a {@link HarmlessText} may do without.
 *
 * <p>An object whose owner has Tidemark's rights may still use a function or a domain of a role
 * that does not. It is then <em>lent</em> to that role for each step.
 */
final class OwnerRights {
  /** Why a step is left out that {@link #outranksOthers}, and whose code cannot be foreseen. */
  static final String OPEN_ENDED =
      "it runs a query that is a string, which could run another role's code with Tidemark's"
          + " rights; do it yourself if you trust that query";

  private static final String AS_CODE = ", code => true";

  /** A role that every server has, and that may do nothing but ask for a checkpoint. */
  private static final String NOBODY = "pg_checkpoint";

  private final PromotedTables promotedTables;
  private final Map<Integer, List<Author>> authors;
  private final Map<Integer, String> arguments = new HashMap<>();
  private final boolean isSuperuser;

  /** {@code trusted} are the roles that have Tidemark's rights on this server anyway. */
  OwnerRights(
      PromotedTables promotedTables, QueryReach queries, Set<String> trusted, boolean isSuperuser) {
    this.isSuperuser = isSuperuser;
    promotedTables.names().forEach(name -> arguments.put(name.owner(), name.arguments()));
    this.promotedTables = promotedTables;
    authors =
        promotedTables.all(Author.class).stream()
            .filter(author -> !trusted.contains(author.role()))
            .collect(Collectors.groupingBy(Author::owner, HashMap::new, Collectors.toList()));
    if (isSuperuser && !authors.isEmpty()) {
      lendOpenEndedKeys(queries);
    }
  }

  /**
   * A partition key that runs a query in a string may call any role's code. Its table cannot be
   * left to the operator, as an index is, so it is lent to a role without rights.
   */
  private void lendOpenEndedKeys(QueryReach queries) {
    for (Relation table : promotedTables.all(Relation.class)) {
      if (table.isPartitionedByExpression() && queries.isOpenEnded(table.partitionKey())) {
        authors.putIfAbsent(
            table.owner(), List.of(new Author(table.owner(), NOBODY, table.name(), false, "", "")));
      }
    }
  }

  static Set<String> trustedRoles(Session session) throws SQLException {
    return Set.copyOf(
        session.texts(
            "SELECT rolname FROM pg_roles WHERE pg_has_role(oid, current_user, 'USAGE')"));
  }

  /** The object's owner if that role is not trusted, or else a role whose code the object uses. */
  private Optional<Author> author(int object) {
    return authors.getOrDefault(object, List.of()).stream().findFirst();
  }

  /** Whether what PostgreSQL does as the object's owner may run a less privileged role's code. */
  boolean usesOthersCode(int object) {
    return author(object).filter(author -> !author.owns()).isPresent();
  }

  /**
   * Whether the object's owner is trusted, and one of these tables has a less privileged role's
   * code. PostgreSQL evaluates some of that whenever it plans a query of the table.
   */
  boolean plansOthersCode(int object, Stream<Relation> tables) {
    return author(object).filter(Author::owns).isEmpty()
        && tables
            .flatMap(table -> Stream.concat(Stream.of(table.owner()), above(table.owner())))
            .flatMap(id -> authors.getOrDefault(id, List.of()).stream())
            .anyMatch(author -> !author.owns());
  }

  /** Whether the object's steps run with Tidemark's rights, beside a role that has fewer. */
  boolean outranksOthers(int object) {
    return !authors.isEmpty() && !hasOtherOwner(object);
  }

  /** The statement that records the roles which the steps will have to act as. */
  String register() {
    return "UPDATE tidemark.promotion SET authors = "
        + array(
            authors.values().stream().flatMap(List::stream).map(Author::role).distinct().sorted());
  }

  /** Whether the table is trusted itself, but may run another role's code. */
  boolean inheritsCode(int table) {
    return author(table).filter(Author::owns).isEmpty() && hasOtherOwner(table);
  }

  /**
   * Whether a role without Tidemark's rights has code in the object, or in a table above or below
   * it.
   */
  boolean hasOtherOwner(int object) {
    return authorOf(object, promotedTables.withDescendants(object)).isPresent();
  }

  /** Wraps a statement that can do no harm as long as no other role's code exists. */
  String alter(int object, String sql) {
    return wrap(object, promotedTables.withDescendants(object), sql, "")
        .map(wrapped -> grantOwnership(object) + wrapped + restoreOwnership(object))
        .orElse(sql);
  }

  /**
   * Wraps a statement that creates code which would run with its creator's privileges. It is never
   * run as Tidemark.
   */
  String define(int object, String sql) {
    return grantOwnership(object) + defineNew(object, sql);
  }

  /** Like {@link #define}, for a statement that creates the view or function. */
  String defineNew(int object, String sql) {
    Optional<Author> owner = author(object).filter(Author::owns);
    Optional<String> created = owner.flatMap(it -> harmlesslyCreated(it, sql));
    if (created.isPresent()) {
      String options = ", '{}', code => true, creates => " + Sql.literal(created.get());
      return call("run_harmless", owner.get(), owner.get().name(), sql, options);
    }
    return wrap(object, promotedTables.withDescendants(object), sql, AS_CODE)
        .map(wrapped -> wrapped + restoreOwnership(object))
        .orElse("SELECT tidemark.run(" + Sql.literal(sql) + ")");
  }

  /** The view or routine, as {@code ALTER} names it. */
  private Optional<String> harmlesslyCreated(Author owner, String sql) {
    if (HarmlessText.createsRoutine(sql)) {
      return Optional.of("ROUTINE %s(%s)".formatted(owner.name(), arguments.get(owner.owner())));
    }
    return HarmlessText.createsView(sql) ? Optional.of("VIEW " + owner.name()) : Optional.empty();
  }

  /** Wraps a statement that needs to own both tables, and may create something beside the first. */
  String link(int parent, int child, String sql) {
    List<Relation> both =
        Stream.of(parent, child).flatMap(id -> promotedTables.relation(id).stream()).toList();
    return wrap(parent, both, sql, "").orElse(sql);
  }

  /** Wraps a statement that adds a foreign key. */
  String refer(int table, int referenced, String sql) {
    String target =
        promotedTables.relation(referenced).map(Relation::name).map(Sql::literal).orElse("NULL");
    return wrap(table, promotedTables.withDescendants(table), sql, ", referenced => " + target)
        .orElse(sql);
  }

  /**
   * Wraps a statement that creates the table. Tidemark owns it afterwards, like all other tables at
   * that point.
   */
  String create(Relation table, String sql) {
    int id = table.owner();
    // A new table has its parents' generation expressions.
    return (promotedTables.isNewTable(id) ? authorOf(id, List.of()) : author(id))
        .map(
            author ->
                "%s; ALTER TABLE %s OWNER TO CURRENT_USER"
                    .formatted(call("run_as", author, table.name(), sql, ""), table.name()))
        .orElse(sql);
  }

  /**
   * For {@code ALTER ... OWNER TO}, which needs a superuser, or that the new owner is allowed into
   * the schema.
   */
  String handOver(int object, String sql) {
    return author(object)
        .filter(author -> author.owns() && !isSuperuser)
        .map(author -> TableSteps.call("with_schemas", author.role(), nameOf(object), "", sql))
        .orElse(sql);
  }

  /** Tables are lent by {@code run_as} itself, with their partitions. */
  private Optional<Author> temporaryOwner(int object) {
    return author(object)
        .filter(author -> !author.owns() && promotedTables.relation(object).isEmpty());
  }

  private String grantOwnership(int object) {
    return temporaryOwner(object)
        .map(
            author ->
                TableSteps.call(
                        "with_schemas",
                        author.role(),
                        author.name(),
                        "",
                        "ALTER %s OWNER TO %s".formatted(author.target(), Sql.name(author.role())))
                    + "; ")
        .orElse("");
  }

  private String restoreOwnership(int object) {
    return temporaryOwner(object)
        .map(author -> "; ALTER %s OWNER TO %s".formatted(author.target(), author.owningRole()))
        .orElse("");
  }

  private Optional<String> wrap(int object, List<Relation> tables, String sql, String options) {
    String lent = ", tables => " + array(tables.stream().map(Relation::name));
    return authorOf(object, tables)
        .map(
            author ->
                call(
                    !options.equals(AS_CODE) && !tables.isEmpty() && HarmlessText.changesTable(sql)
                        ? "run_harmless"
                        : "run_as",
                    author,
                    nameOf(object),
                    sql,
                    lent + options));
  }

  private static String call(
      String function, Author author, String object, String sql, String options) {
    return "SELECT tidemark.%s(%s, %s, %s%s)"
        .formatted(
            function, Sql.literal(author.role()), Sql.literal(object), Sql.literal(sql), options);
  }

  private Optional<Author> authorOf(int object, List<Relation> tables) {
    return Stream.of(
            Stream.of(object),
            tables.stream().map(Relation::owner),
            above(object),
            tables.stream().flatMap(table -> above(table.owner())))
        .flatMap(ids -> ids)
        .flatMap(id -> author(id).stream())
        .findFirst();
  }

  /**
   * The partitioned ancestors, whose partition keys PostgreSQL evaluates when it works on the
   * table, and those whose checks it has inherited since the definitions were read.
   */
  private Stream<Integer> above(int table) {
    return promotedTables.lendingCodeTo(table).map(Relation::owner);
  }

  private String nameOf(int object) {
    return promotedTables
        .relation(object)
        .map(Relation::name)
        .orElseGet(() -> author(object).orElseThrow().name());
  }

  private static String array(Stream<String> texts) {
    return texts.map(Sql::literal).collect(Collectors.joining(", ", "ARRAY[", "]::text[]"));
  }
}
