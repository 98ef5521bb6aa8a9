package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.convert.ConversionPhase;
import tidemark.node.command.promote.convert.ConversionSteps;
import tidemark.node.command.promote.convert.ShardLogins;
import tidemark.node.io.replica.head.ForeignServer;

/**
 * What a promotion does to a site's heads: the chosen one gets writable connections to its shards.
 */
final class HeadSteps {

  private HeadSteps() {}

  /**
   * Roles reach the shards only through the head's tables, where their own rights are checked. The
   * head logs in as Tidemark's user, or as one of the {@link ShardLogins}.
   */
  static void connect(
      ConversionSteps steps, DatabaseUri head, List<SiteServer> shards, ShardLogins logins) {
    for (SiteServer shard : shards) {
      int number = shard.shard().number();
      List<String> servers = new ArrayList<>();
      servers.add(
          createServer(
              ShardLogins.ownServer(number),
              shard.uri(),
              options(shard.uri(), ForeignServer.LOGIN_KEYWORDS)));
      for (ShardLogins.Login login : logins.to(number)) {
        servers.add(
            createServer(
                login.server(),
                shard.uri(),
                "user %s, password %s"
                    .formatted(Sql.literal(login.role()), Sql.literal(login.password()))));
      }
      steps.require(
          ConversionPhase.CONVERT,
          "the foreign server for shard " + number,
          String.join(";\n", servers));
      logins.tryFromHead(shard.shard(), steps);
    }
    steps.require(
        ConversionPhase.OPEN,
        "the head's settings",
        ("ALTER DATABASE %1$s RESET default_transaction_read_only;"
                + " ALTER DATABASE %1$s RESET default_transaction_isolation")
            .formatted(Sql.name(head.database())));
    steps.note(
        "Write through the head. A transaction that writes on several shards, or to tables of several owners, is not atomic across"
            + " them, and an update that would move a row to another shard fails.");
  }

  private static String createServer(String name, DatabaseUri shard, String login) {
    return """
        CREATE SERVER %1$s FOREIGN DATA WRAPPER postgres_fdw OPTIONS (%2$s, use_remote_estimate 'true', fetch_size '5000');
        CREATE USER MAPPING FOR PUBLIC SERVER %1$s OPTIONS (%3$s, password_required 'false')"""
        .formatted(name, options(shard, ForeignServer.SERVER_KEYWORDS), login);
  }

  /** Makes a head read-only, so that clients that ask for a writable server skip it. */
  static void retire(SiteServer head) throws SQLException {
    head.session()
        .execute(
            "ALTER DATABASE %s SET default_transaction_read_only = on"
                .formatted(Sql.name(head.uri().database())));
  }

  private static String options(DatabaseUri uri, List<String> names) {
    return uri.keywordsWithPassword().entrySet().stream()
        .filter(keyword -> names.contains(keyword.getKey()))
        .map(keyword -> Sql.name(keyword.getKey()) + " " + Sql.literal(keyword.getValue()))
        .collect(Collectors.joining(", "));
  }
}
