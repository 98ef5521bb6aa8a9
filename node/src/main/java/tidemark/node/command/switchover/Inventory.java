package tidemark.node.command.switchover;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.inplace.Workspace;
import tidemark.node.command.promote.PromotionReport.LeftOut;

/**
 * A second opinion on a promotion, before the old source gives up its definitions. A promotion
 * knows only what it has tried and failed to make.
 */
record Inventory(Set<Fact> facts, Set<Key> keys) {
  /** A row of {@code keys.sql}. These are apart, since some are made after writes open. */
  record Key(String table, String name, String properties) {}

  /** A row of {@code inventory.sql}. */
  record Fact(String object, String part, String properties) {
    String describe() {
      return (part + " " + properties).strip();
    }

    /** What an operator grants on a replica, or what a later step of the promotion removes. */
    boolean mayBeTheSitesOwn() {
      return properties.matches("(?s)(SELECT|EXECUTE|USAGE|CREATE) by .*")
          || part.matches("(trigger|constraint|policy) _tm_\\w+");
    }
  }

  private static final String SUBJECT = "the exact definition of ";

  static Inventory at(DatabaseUri source) throws SQLException {
    try (Scope scope = new Scope()) {
      return of(Database.source(source).open(scope, "check"));
    }
  }

  static Inventory of(Session session) throws SQLException {
    return new Inventory(
        Set.copyOf(
            session.list(
                Sql.template(
                    Inventory.class, "inventory.sql", Map.of("ours", Workspace.OWN_SCHEMAS)),
                row -> new Fact(row.getString(1), row.getString(2), row.getString(3)))),
        keysOf(session));
  }

  private static Set<Key> keysOf(Session session) throws SQLException {
    return Set.copyOf(
        session.list(
            Sql.template(Inventory.class, "keys.sql", Map.of("ours", Workspace.OWN_SCHEMAS)),
            row -> new Key(row.getString(1), row.getString(2), row.getString(3))));
  }

  Key[] keysNotIn(Inventory promoted) {
    return Sets.difference(keys, promoted.keys).toArray(Key[]::new);
  }

  /** Those that are still missing. A missing table is a difference of its own. */
  static List<LeftOut> missing(Key[] awaited, Session promoted) throws SQLException {
    Set<Key> present = keysOf(promoted);
    List<LeftOut> missing = new ArrayList<>();
    for (Key key : awaited) {
      if (!present.contains(key)
          && promoted.queryBoolean("SELECT to_regclass(?) IS NOT NULL", key.table())) {
        missing.add(
            new LeftOut(SUBJECT + key.name(), "only the old source has " + key.properties()));
      }
    }
    return missing;
  }

  /**
   * The objects of which the promoted database does not say the same. It may have further objects
   * and readers, from its time as a replica.
   */
  List<LeftOut> differencesOf(Inventory promoted) {
    Set<String> objects = facts.stream().map(Fact::object).collect(Collectors.toSet());
    Map<String, String> reasons = new TreeMap<>();
    for (Fact fact : Sets.difference(facts, promoted.facts)) {
      reasons.putIfAbsent(fact.object(), "only the old source has " + fact.describe());
    }
    for (Fact fact : Sets.difference(promoted.facts, facts)) {
      if (objects.contains(fact.object()) && !fact.mayBeTheSitesOwn()) {
        reasons.putIfAbsent(fact.object(), "only the new primary has " + fact.describe());
      }
    }
    return reasons.entrySet().stream()
        .map(each -> new LeftOut(SUBJECT + each.getKey(), each.getValue()))
        .toList();
  }

  /** Those of the differences whose objects the promotion has not named itself. */
  static List<LeftOut> unlisted(List<LeftOut> differences, List<LeftOut> listed) {
    return differences.stream()
        .filter(
            each -> {
              Pattern name =
                  Pattern.compile(
                      "(?<![\\w.])"
                          + Pattern.quote(each.what().substring(SUBJECT.length()))
                          + "(?!\\w)");
              return listed.stream().noneMatch(known -> name.matcher(known.what()).find());
            })
        .toList();
  }
}
