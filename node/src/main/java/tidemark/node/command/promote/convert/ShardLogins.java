package tidemark.node.command.promote.convert;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.routing.Shard;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.convert.Definitions.Relation;
import tidemark.node.io.replica.layout.TableLayout;

/**
 * The roles as which a promoted head logs in to its shards.
 *
 * <p>A shard runs a table's checks and index expressions as whoever is connected, and such code can
 * undo a {@code SET ROLE}. So a table that may have a less privileged role's code is never reached
 * as Tidemark's user. Tables with code of the same roles, their <em>authors</em>, share a login
 * that may read and write those tables only.
 */
public final class ShardLogins {
  /** All the logins are members of this role, so that {@code pg_hba.conf} can name them. */
  public static final String GROUP = "tidemark_heads";

  private static final int NAME_DIGITS = 12;

  /** A foreign server of the head, and the role and password of its user mapping. */
  public record Login(String server, String role, String password) {}

  private final RoutingPlan plan;
  private final List<String> secrets;
  private final Map<Integer, List<String>> authorsByTable = new LinkedHashMap<>();
  private final Map<List<String>, List<Table>> tablesByAuthors = new LinkedHashMap<>();

  /**
   * Plans the same logins each time, so that an interrupted promotion can go on.
   *
   * @param shard a session on any of the shards
   * @param secrets for each shard, a random text that no user can read
   */
  public ShardLogins(
      Session shard, PromotedTables promotedTables, RoutingPlan plan, List<String> secrets)
      throws SQLException {
    this.plan = plan;
    this.secrets = List.copyOf(secrets);
    OwnerRights rights = new OwnerRights(promotedTables, OwnerRights.trustedRoles(shard));
    for (Relation relation : promotedTables.families().stream().flatMap(List::stream).toList()) {
      List<String> authors = rights.rolesWithCodeIn(relation.owner());
      if (!authors.isEmpty() && promotedTables.table(relation.owner()).isPresent()) {
        authorsByTable.put(relation.owner(), authors);
        tablesByAuthors
            .computeIfAbsent(authors, key -> new ArrayList<>())
            .add(promotedTables.table(relation.owner()).orElseThrow());
      }
    }
  }

  /** The foreign server for the tables that have no such code. It logs in as Tidemark's user. */
  public static String ownServer(int shard) {
    return "shard_" + shard;
  }

  public List<Login> to(int shard) {
    return tablesByAuthors.keySet().stream().map(authors -> login(authors, shard)).toList();
  }

  String serverFor(Table table, int shard) {
    List<String> authors = authorsByTable.get(table.id());
    return authors == null ? ownServer(shard) : login(authors, shard).server();
  }

  /** The steps that create a shard's logins. They have to follow its conversion. */
  public void createOn(Shard shard, ConversionSteps steps) {
    tablesByAuthors.forEach(
        (authors, tables) -> {
          Login login = login(authors, shard.number());
          String subject = "the head's login for the tables of " + String.join(", ", authors);
          ConversionStep step =
              steps.add(
                  ConversionPhase.CONVERT,
                  subject,
                  "SELECT tidemark.create_head_login(%s, %s, %s, %s, ARRAY[%s]::regclass[])"
                      .formatted(
                          Sql.literal(login.role()),
                          Sql.literal(login.password()),
                          Sql.literal(GROUP),
                          // Code of two roles must not get the rights of either.
                          authors.size() == 1 ? Sql.literal(authors.get(0)) : "NULL",
                          tables.stream()
                              .map(table -> Sql.literal(Sql.name(table)))
                              .collect(Collectors.joining(", "))));
          tables.forEach(table -> step.needs(ConversionStep.Fact.MADE, table.id()));
        });
  }

  /** The steps by which the head tries each login, so that the report names one that is refused. */
  public void tryFromHead(Shard shard, ConversionSteps steps) {
    TableShards tableShards = new TableShards(plan, shard);
    tablesByAuthors.forEach(
        (authors, tables) ->
            tables.stream()
                .filter(
                    table -> tableShards.onlyShard(table).orElse(shard.number()) == shard.number())
                .findFirst()
                .ifPresent(
                    table ->
                        steps.add(
                            ConversionPhase.OPEN,
                            "access to the tables of %s on shard %d"
                                .formatted(String.join(", ", authors), shard.number()),
                            TableSteps.call(
                                "try_head_login",
                                "tidemark." + new TableLayout(table).name("on" + shard.number()),
                                GROUP))));
  }

  private Login login(List<String> authors, int shard) {
    String suffix = digest("name", authors, shard).substring(0, NAME_DIGITS);
    return new Login(
        ownServer(shard) + "_" + suffix,
        "tidemark_head_" + suffix,
        digest("password", authors, shard));
  }

  private String digest(String purpose, List<String> authors, int shard) {
    return Hashing.hmacSha256(secrets.get(shard).getBytes(StandardCharsets.UTF_8))
        .hashString(purpose + "\0" + String.join("\0", authors), StandardCharsets.UTF_8)
        .toString();
  }
}
