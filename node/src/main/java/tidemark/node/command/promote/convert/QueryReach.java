package tidemark.node.command.promote.convert;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multimap;
import com.google.common.graph.Traverser;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tidemark.node.io.definitions.Definitions.Name;
import tidemark.node.io.definitions.Definitions.Stage;
import tidemark.node.io.definitions.Definitions.Statement;
import tidemark.node.io.definitions.SqlText;

/** What a view's query may read, through other views, functions and policies. */
final class QueryReach {
  private static final Set<Stage> HAVE_QUERIES = Set.of(Stage.FUNCTION, Stage.CODE, Stage.POLICY);

  private static final Pattern RUNS_A_STRING =
      Pattern.compile(
          "(?is)\n"
              + "AS \\$.*\\b(EXECUTE|spi_(exec|query|prepare)\\w*|plpy\\.(cursor|prepare))\\b|\\b(ts_stat|ts_rewrite|(query|cursor|table|schema|database)_to_xml\\w*|crosstab\\d?|connectby|xpath_table)\"?\\s*\\(");

  private static final Pattern OTHER_LANGUAGE =
      Pattern.compile("\n LANGUAGE (?!\"?(plpg)?sql\"?\n)");

  /**
   * A comment, a literal, or a quoted name. A group has what must stay: the name, or all the text
   * from a nested comment, an escaped quote, a dollar quote or a {@code DO} onward.
   */
  private static final Pattern PROSE =
      Pattern.compile(
          "(?is)(\"[^\"]*+\"|(?:'[^']*\\\\'|\\$[^\\s$']*+\\$|\\bDO\\b).*)"
              + "|/\\*.*?(?:\\*/|(/\\*.*))|--[^\n\r]*+|'[^']*+'");

  private final Multimap<Integer, String> texts = ArrayListMultimap.create();

  /** Each object under its name, with its schema and without. */
  private final Multimap<List<String>, Integer> named = HashMultimap.create();

  private final Map<Integer, Set<Integer>> mentions = new HashMap<>();

  QueryReach(PromotedTables promotedTables) {
    promotedTables.all(Statement.class).stream()
        .filter(statement -> HAVE_QUERIES.contains(statement.stage()))
        .forEach(statement -> texts.put(statement.owner(), statement.sql()));
    promotedTables.names().stream()
        .filter(it -> it.kind() == Name.Namespace.RELATION || it.kind() == Name.Namespace.ROUTINE)
        .forEach(it -> add(it.name(), it.owner()));
    promotedTables.families().stream()
        .flatMap(List::stream)
        .forEach(table -> add(table.name(), table.owner()));
  }

  private void add(String name, int object) {
    List<String> parts = SqlText.parts(name);
    if (parts.isEmpty()) {
      return; // What is dropped during a reading is printed as its OID.
    }
    named.put(parts, object);
    named.put(parts.subList(parts.size() - 1, parts.size()), object);
  }

  Set<Integer> from(int view) {
    return ImmutableSet.copyOf(
        Traverser.<Integer>forGraph(id -> mentions.computeIfAbsent(id, this::mentionedBy))
            .breadthFirst(view));
  }

  /** All that these expressions may read or call. */
  Set<Integer> from(Collection<String> expressions) {
    return ImmutableSet.copyOf(
        Traverser.<Integer>forGraph(id -> mentions.computeIfAbsent(id, this::mentionedBy))
            .breadthFirst(mentionedIn(expressions)));
  }

  /** Whether the view or routine may run a query that is a string, and so any code at all. */
  boolean isOpenEnded(int object) {
    return from(object).stream()
        .flatMap(id -> texts.get(id).stream())
        .anyMatch(QueryReach::runsAString);
  }

  boolean isOpenEnded(String expression) {
    return runsAString(expression)
        || mentionedIn(List.of(expression)).stream().anyMatch(this::isOpenEnded);
  }

  static boolean runsAString(String sql) {
    return RUNS_A_STRING.matcher(sql).find()
        && (OTHER_LANGUAGE.matcher(sql).find() || RUNS_A_STRING.matcher(withoutProse(sql)).find());
  }

  private static String withoutProse(String sql) {
    return PROSE
        .matcher(sql.replaceFirst("(\nAS \\$)\\w*\\$", "$1 "))
        .replaceAll(found -> found.group(1) == null && found.group(2) == null ? " " : "$0");
  }

  private Set<Integer> mentionedBy(int object) {
    return mentionedIn(texts.get(object));
  }

  private Set<Integer> mentionedIn(Collection<String> definitions) {
    Set<Integer> found = new HashSet<>();
    for (String sql : definitions) {
      SqlText.qualifiedNames(sql).forEach(name -> found.addAll(named.get(name)));
      // Any word of a function's body in a string may be a name.
      int body = sql.indexOf("\nAS $");
      if (body >= 0) {
        Stream.of(sql.substring(body), sql.substring(body).toLowerCase(Locale.ROOT))
            .flatMap(text -> SqlText.parts(text).stream())
            .forEach(word -> found.addAll(named.get(List.of(word))));
      }
    }
    return found;
  }
}
