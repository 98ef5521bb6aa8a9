package tidemark.node.io.replica.follow;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.node.io.definitions.DefinitionPrinter;
import tidemark.node.io.definitions.Definitions;
import tidemark.node.io.definitions.Definitions.Name;
import tidemark.node.io.definitions.Definitions.Stage;
import tidemark.node.io.definitions.Definitions.Statement;
import tidemark.node.io.definitions.SqlText;
import tidemark.node.io.replica.follow.WantedObject.Grant;
import tidemark.node.io.replica.follow.WantedObject.Kind;
import tidemark.node.io.replica.follow.WantedObject.Policy;

/**
 * Finds what readers need among the statements that {@code definitions.sql} prints for an object.
 */
record ObjectDefinition(Name name, List<Statement> statements) {
  private static final String EVERYONE = "public";

  /** PostgreSQL prints the OID of what has been dropped since the reading's snapshot. */
  private static final Pattern DROPPED = Pattern.compile("^(\\d|\\.|\\?|$)");

  private static final Pattern GRANT = Pattern.compile("^GRANT (.*) ON .* TO (\\S+)");
  private static final Pattern READING =
      Pattern.compile("(?:SELECT|EXECUTE|USAGE)(?: \\((\\S+)\\))?");
  private static final Pattern REVOCATION =
      Pattern.compile("^REVOKE (?:SELECT|EXECUTE|USAGE) ON .* FROM (\\S+)$");
  private static final Pattern ROW_SECURITY = Pattern.compile("(ENABLE|FORCE) ROW LEVEL SECURITY");
  private static final Pattern POLICY =
      Pattern.compile(
          "(?s) AS (PERMISSIVE|RESTRICTIVE) FOR (?:SELECT|ALL) TO ([^(]*) USING \\((.*?)\\)(?: WITH CHECK \\(.*\\))?\\z");
  private static final Pattern ROLE = Pattern.compile("([^ ,]+)");
  private static final Pattern SUBQUERY = Pattern.compile("(?s)\\b(SELECT)\\b.*\\bFROM\\b");
  private static final Pattern LANGUAGE = Pattern.compile("\n LANGUAGE (\\S+)\n");
  private static final Pattern TRIGGER = Pattern.compile("\n RETURNS (trigger|event_trigger)\n");
  private static final Pattern LITERAL_TYPE =
      Pattern.compile("(?:'::|STYPE = )([\\w\"]+\\.[\\w\"]+)");
  private static final Pattern OPERATOR = Pattern.compile("(?s)operator .*\\)");
  private static final Pattern OPERAND = Pattern.compile("([\\w\"]+\\.[\\w\"]+)");
  private static final Pattern SETTING =
      Pattern.compile("^the database's setting (\\S+\\.\\S+)(?: for (.*))?$");
  private static final Pattern EXTENSION =
      Pattern.compile("^CREATE EXTENSION IF NOT EXISTS (\\S+) SCHEMA (\\S+)");

  /**
   * @param items all those with one owner
   * @param isOutdated whether they have changed since, in a way that could not be printed
   */
  static List<WantedObject> wantedOf(Definitions items, boolean isOutdated) {
    List<Statement> statements = items.all(Statement.class);
    Optional<Name> name =
        items.all(Name.class).stream()
            .filter(each -> first(DROPPED, each.name()).findAny().isEmpty())
            .findFirst();
    if (name.isEmpty()) {
      return statements.stream().flatMap(ObjectDefinition::ofRest).distinct().toList();
    }
    ObjectDefinition definition = new ObjectDefinition(name.get(), statements);
    return Stream.concat(
            definition.kind().map(kind -> definition.wanted(kind, isOutdated)).stream(),
            items.all(Definitions.Constraint.class).stream()
                .limit(1)
                .map(check -> named(Kind.UNCHECKED_DOMAIN, name.get().name(), "")))
        .toList();
  }

  /** For a statement that belongs to no object. */
  private static Stream<WantedObject> ofRest(Statement statement) {
    String subject = statement.subject();
    if (subject.startsWith("cast from ") || OPERATOR.matcher(subject).matches()) {
      return first(OPERAND, subject).map(type -> named(Kind.OVERLOADED_TYPE, type, ""));
    }
    return Stream.concat(
        SqlText.find(EXTENSION, statement.sql())
            .map(found -> named(Kind.EXTENSION, found.get(1) + "." + found.get(0), "")),
        SqlText.find(SETTING, subject)
            .map(found -> named(Kind.SETTING, found.get(0), SqlText.unquoted(found.get(1)))));
  }

  /** The definitions have no OID for it. */
  private static WantedObject named(Kind kind, String name, String role) {
    Name key = new Name((name + role).hashCode(), Name.Namespace.SCHEMA, name, role, "");
    return new ObjectDefinition(key, List.of()).wanted(kind, false);
  }

  /** Empty for a sequence and a trigger's function, which no reader can use. */
  private Optional<Kind> kind() {
    return switch (name.kind()) {
      case SCHEMA -> Optional.of(Kind.SCHEMA);
      case TYPE -> Optional.of(Kind.TYPE);
      case ROUTINE ->
          Optional.of(Kind.ROUTINE).filter(kind -> first(TRIGGER, code()).findAny().isEmpty());
      case RELATION ->
          Optional.of(code().isEmpty() ? Kind.TABLE : Kind.VIEW)
              .filter(kind -> sql(Stage.FOUNDATION).findAny().isEmpty());
    };
  }

  private WantedObject wanted(Kind kind, boolean isOutdated) {
    String sql = kind == Kind.TYPE ? sql(Stage.FOUNDATION).findFirst().orElse("") : code();
    String obstacle = isOutdated ? "its last change could not be printed yet" : obstacle(sql);
    List<Policy> policies = policies();
    String text = sql + policies.stream().map(Policy::condition).collect(Collectors.joining(" "));
    return new WantedObject(
        name.owner(),
        kind,
        name.name(),
        name.arguments(),
        name.role(),
        sql,
        first(LANGUAGE, sql).map(SqlText::unquoted).findFirst().orElse(""),
        obstacle.isEmpty() ? grants(kind) : List.of(),
        unfiltered(),
        policies,
        SqlText.printedNames(text),
        first(LITERAL_TYPE, text).distinct().toList(),
        obstacle);
  }

  private String obstacle(String sql) {
    if (sql.startsWith("CREATE MATERIALIZED VIEW ")) {
      return "it is materialized, and its rows are not in the WAL that is decoded";
    } else if (sql.startsWith("CREATE TYPE " + name.name() + " AS RANGE ")) {
      return "a range type is made only for a table that uses it";
    }
    return Stream.concat(Stream.of(sql), sql(Stage.POLICY))
        .flatMap(each -> DefinitionPrinter.reasonOfFailing(each).stream())
        .findFirst()
        .orElse("");
  }

  private String code() {
    return Stream.of(Stage.FUNCTION, Stage.CODE, Stage.SECURITY_DEFINER)
        .flatMap(this::sql)
        .collect(Collectors.joining("; "));
  }

  private List<Grant> grants(Kind kind) {
    if (kind == Kind.TYPE || kind == Kind.EXTENSION) {
      return List.of();
    }
    List<Grant> grants = new ArrayList<>(List.of(new Grant(name.role(), "")));
    if (kind == Kind.ROUTINE) {
      grants.add(new Grant(EVERYONE, ""));
    }
    sql(Stage.REVOCATION)
        .flatMap(each -> first(REVOCATION, each))
        .forEach(role -> grants.remove(new Grant(role(role), "")));
    for (List<String> grant :
        sql(Stage.GRANT).flatMap(each -> SqlText.find(GRANT, each)).toList()) {
      first(READING, grant.get(0))
          .forEach(column -> grants.add(new Grant(role(grant.get(1)), SqlText.unquoted(column))));
    }
    return grants.stream()
        .distinct()
        .sorted(Comparator.comparing(Grant::role).thenComparing(Grant::column))
        .toList();
  }

  private List<String> unfiltered() {
    List<String> words = sql(Stage.PROTECTION).flatMap(each -> first(ROW_SECURITY, each)).toList();
    if (!words.contains("ENABLE")) {
      return List.of(EVERYONE);
    }
    return words.contains("FORCE") ? List.of() : List.of(name.role());
  }

  private List<Policy> policies() {
    return sql(Stage.POLICY)
        .sorted()
        .flatMap(each -> SqlText.find(POLICY, each))
        .map(
            found ->
                new Policy(
                    found.get(0).equals("PERMISSIVE"),
                    first(ROLE, found.get(1)).map(ObjectDefinition::role).toList(),
                    found.get(2),
                    first(SUBQUERY, found.get(2)).findAny().isPresent()))
        .toList();
  }

  private Stream<String> sql(Stage stage) {
    return statements.stream().filter(each -> each.stage() == stage).map(Statement::sql);
  }

  /** The first group of each match. */
  private static Stream<String> first(Pattern pattern, String sql) {
    return SqlText.find(pattern, sql).map(groups -> groups.get(0));
  }

  private static String role(String printed) {
    return printed.equals("PUBLIC") ? EVERYONE : SqlText.unquoted(printed);
  }
}
