package tidemark.it.reading;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Nested joins, subqueries and aggregates over tables that all have the columns id and v. */
final class RandomQueries {
  /** The source has no {@code fan_out()}, so it may need another text. */
  record Query(String settings, String onReplica, String onSource) {}

  private static final String JOIN =
      "SELECT {columns} FROM {a} a {kind} JOIN {b} b ON {on} WHERE {where}";

  private static final List<String> OTHER_SHAPES =
      """
      SELECT a.id, a.v FROM {a} a LEFT JOIN {b} b ON {on} WHERE b.v IS NULL AND {where}
      SELECT a.id, b.v FROM {a} a LEFT JOIN (SELECT * FROM {b} b WHERE b.id = 7) b ON true WHERE {where}
      SELECT a.id, b.v FROM {a} a LEFT JOIN LATERAL (SELECT b.v + a.v v FROM {b} b WHERE {on}) b ON true WHERE {where}
      SELECT a.id, b.v FROM {a} a, LATERAL (SELECT * FROM {b} b WHERE {on} ORDER BY v LIMIT 1) b WHERE a.id = 7
      SELECT * FROM {a} a WHERE EXISTS (SELECT FROM {b} b WHERE {on}) AND {where}
      SELECT * FROM {a} a WHERE NOT EXISTS (SELECT FROM {b} b WHERE {on}) AND {where}
      SELECT * FROM {a} a WHERE NOT EXISTS (SELECT FROM {b} b) AND {where}
      SELECT * FROM {a} a WHERE id NOT IN (SELECT id FROM {b} b) AND {where}
      SELECT id, (SELECT max(b.v) FROM {b} b WHERE {on}) v FROM {a} a WHERE a.id < 9
      SELECT * FROM {a} a WHERE {where} {combined} SELECT * FROM {b} b
      SELECT id, count(v)::int v FROM {a} a WHERE {where} GROUP BY id
      SELECT min(id) id, max(id) v FROM {a} a WHERE {where}
      SELECT * FROM {a} a WHERE {where} ORDER BY id, v LIMIT 8
      """
          .lines()
          .toList();

  /** A choice that is listed twice is twice as likely. */
  private static final Map<String, String> CHOICES =
      Map.of(
          "columns", "a.id, b.v|a.id, b.v|b.id, a.v|a.id, a.v|a.id, coalesce(b.v, 0) v",
          "kind", "LEFT|LEFT|LEFT|LEFT|RIGHT|FULL|INNER",
          "on", "b.id = a.id|b.id = a.id|b.v = a.v|b.id = a.id AND b.v > 3|b.id = a.id + 1",
          "where", "true|true|true|a.id = 7|a.id < 9|a.v IS NULL|(SELECT false)|(SELECT true)",
          "combined", "UNION ALL|UNION|EXCEPT|INTERSECT");

  private static final String TOPS =
      "SELECT * FROM %s t|SELECT * FROM %s t|SELECT count(*)::int, count(v)::int FROM %s t"
          + "|SELECT * FROM %s t WHERE id = 7|SELECT * FROM %s t ORDER BY 1, 2 LIMIT 5";

  private static final String SETTINGS =
      "enable_hashjoin = off|enable_mergejoin = off|enable_nestloop = off|enable_seqscan = off"
          + "|enable_material = off|enable_async_append = off|enable_partitionwise_join = on"
          + "|enable_partitionwise_join = on|enable_partitionwise_aggregate = on"
          + "|join_collapse_limit = 1|from_collapse_limit = 1|cpu_operator_cost = 1";

  private static final Pattern BLANK = Pattern.compile("\\{(\\w+)}");

  private final Random random;

  RandomQueries(long seed) {
    random = new Random(seed);
  }

  Query next() {
    String settings =
        Stream.generate(() -> "SET LOCAL " + pick(SETTINGS) + "; ")
            .limit(random.nextInt(3))
            .collect(Collectors.joining());
    int depth = 1 + random.nextInt(2);
    if (random.nextInt(8) == 0) {
      String whole = pick("postings|holds");
      String text = pick(TOPS).formatted(relation(depth, "shard|shard|postings|holds"));
      return new Query(
          settings,
          "SELECT * FROM tidemark.fan_out('%s', $q$%s$q$) AS (id int, v int)"
              .formatted(whole, text),
          "WITH shard AS (TABLE %s) %s".formatted(whole, text));
    }
    String tables =
        switch (random.nextInt(3)) {
          case 0 -> "postings|holds";
          case 1 -> "split_postings|split_holds";
          default -> "postings|holds|split_postings|split_holds|parted_holds|keyless_holds|nothing";
        };
    String text = pick(TOPS).formatted(relation(depth, tables));
    return new Query(settings, text, text);
  }

  private String relation(int depth, String tables) {
    if (depth <= 0) {
      return pick(tables);
    }
    String shape =
        random.nextBoolean() ? JOIN : OTHER_SHAPES.get(random.nextInt(OTHER_SHAPES.size()));
    return "("
        + BLANK
            .matcher(shape)
            .replaceAll(blank -> Matcher.quoteReplacement(fill(blank.group(1), depth, tables)))
        + ")";
  }

  private String fill(String blank, int depth, String tables) {
    return switch (blank) {
      case "a" -> relation(depth - 1, tables);
      case "b" -> relation(depth - 1 - random.nextInt(2), tables);
      default -> pick(CHOICES.get(blank));
    };
  }

  private String pick(String choices) {
    String[] each = choices.split("\\|", -1);
    return each[random.nextInt(each.length)];
  }
}
