package tidemark.node.io.replica.versions.view;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;
import tidemark.core.ddl.Survivors;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.storage.PrivateObjects;

/**
 * Views that a schema change has replaced, kept for what users have built on them.
 *
 * <p>PostgreSQL cannot drop or retype a column of a view, and cannot drop a view that has
 * dependents. So the old view moves to a schema that no reader can name, where its dependents still
 * find it by OID. It then selects the unchanged columns from its successor. Each other column
 * raises an error, but only in a query that uses it. Users' own SQL is never parsed again, which
 * could run their code as Tidemark's role.
 */
public final class FormerViews {
  /** Dropping a view takes four locks. The rest, which nothing can reach, go at later changes. */
  private static final int MAX_DROPPED_AT_ONCE = 300;

  private static final String REFUSES_GRANTS =
      "SELECT evtenabled = 'A' FROM pg_event_trigger WHERE evtname = 'tidemark_placeholders'";

  private static final String COLUMNS =
      "SELECT attname FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 ORDER BY attnum";

  /** The view that now has a relation's name, and its column names by their source numbers. */
  record Successor(String view, Map<Integer, String> columns) {}

  /**
   * What a former view showed. It is stored as the view's comment.
   *
   * @param keepsGrants its relation has no view for now, so this one stays, with the privileges
   */
  record Origin(int relation, String name, List<Integer> columns, boolean keepsGrants) {}

  private record Former(String view, Origin origin, boolean used) {}

  private final Session session;

  public FormerViews(Session session) {
    this.session = session;
  }

  /** Statements that free a view's name. {@code columns} are the source's numbers for them. */
  static String setAside(int relation, String schema, String name, List<Integer> columns) {
    return setAside(relation, schema, name, columns, false);
  }

  static String setAside(
      int relation, String schema, String name, List<Integer> columns, boolean keepsGrants) {
    String former =
        "former_%s_%s"
            .formatted(
                Integer.toUnsignedString(relation), UUID.randomUUID().toString().substring(0, 8));
    Origin origin = new Origin(relation, schema + "." + name, columns, keepsGrants);
    return "SELECT tidemark_data.set_view_aside(%s, %s, %s)"
        .formatted(
            Sql.literal(Sql.name(schema) + "." + Sql.name(name)),
            Sql.literal(former),
            Sql.literal(Json.write(origin)));
  }

  /**
   * Points the former views of these relations at their successors, and drops those that nothing
   * depends on. A relation without a successor is no longer replicated.
   */
  void reattach(Set<Integer> relations, Map<Integer, Successor> successors) throws SQLException {
    List<Former> formers = list();
    List<String> script = new ArrayList<>();
    for (Former former : formers) {
      if (former.used() && relations.contains(former.origin().relation())) {
        script.add(redefinition(former, successors));
      }
    }
    if (!script.isEmpty()) {
      session.execute(String.join(";\n", script));
      formers = list(); // One may have been used only by an earlier one.
    }
    List<String> unused =
        formers.stream()
            .filter(former -> !former.used() && !former.origin().keepsGrants())
            .map(Former::view)
            .limit(MAX_DROPPED_AT_ONCE)
            .toList();
    if (!unused.isEmpty()) {
      session.execute("DROP VIEW " + String.join(", ", unused));
    }
  }

  /**
   * Ends the keeping of grants for the relations that are no longer absent. Each one's heir gets
   * them and no others, or none if a {@code REVOKE} on its placeholder may have gone unnoticed.
   *
   * @param watched whether such a {@code REVOKE} was refused, if the server can do that
   */
  void passOnGrants(IntPredicate isAbsent, Map<Integer, Successor> heirs, boolean watched)
      throws SQLException {
    for (Former former : list()) {
      Origin origin = former.origin();
      if (!origin.keepsGrants() || isAbsent.test(origin.relation())) {
        continue;
      }
      Origin ended = new Origin(origin.relation(), origin.name(), origin.columns(), false);
      List<String> script = new ArrayList<>();
      script.add(storing(former, ended));
      Successor heir = heirs.get(origin.relation());
      if (heir != null) {
        script.add(PrivateObjects.relation(heir.view()));
      }
      if (heir != null && watched && session.queryBoolean(REFUSES_GRANTS)) {
        script.addAll(
            session.texts(
                Sql.load(FormerViews.class, "privileges.sql"),
                heir.view(),
                session.texts(COLUMNS, former.view()).toArray(String[]::new),
                origin.columns().stream().map(heir.columns()::get).toArray(String[]::new),
                former.view()));
      }
      session.execute(String.join(";\n", script));
    }
  }

  /** No former view will be led to whatever gets the OID or number of anything else. */
  public void forgetAllBut(Survivors survivors) throws SQLException {
    for (Former former : list()) {
      Origin old = former.origin();
      Origin left =
          new Origin(
              survivors.has(old.relation()) ? old.relation() : ReaderViews.NO_RELATION,
              old.name(),
              old.columns().stream().map(it -> survivors.has(old.relation(), it) ? it : 0).toList(),
              old.keepsGrants());
      if (!left.equals(old)) {
        session.execute(storing(former, left));
      }
    }
  }

  private static String storing(Former former, Origin origin) {
    return "COMMENT ON VIEW %s IS %s".formatted(former.view(), Sql.literal(Json.write(origin)));
  }

  private List<Former> list() throws SQLException {
    return session.list(
        Sql.load(FormerViews.class, "former-views.sql"),
        row ->
            new Former(
                row.getString(1), Json.read(row.getString(2), Origin.class), row.getBoolean(3)));
  }

  private String redefinition(Former former, Map<Integer, Successor> successors)
      throws SQLException {
    Successor successor =
        successors.getOrDefault(former.origin().relation(), new Successor("", Map.of()));
    return session.text(
        "SELECT tidemark_data.former_definition(?::regclass, ?, ?, nullif(?, '')::regclass, ?::text[])",
        former.view(),
        former.origin().name(),
        former.origin().relation(),
        successor.view(),
        former.origin().columns().stream()
            .map(number -> successor.columns().getOrDefault(number, ""))
            .toArray(String[]::new));
  }
}
