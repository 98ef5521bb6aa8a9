package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.core.quarantine.PromotionChoice;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.versions.head.ForeignServer;

/**
 * What the operator has asked for.
 *
 * @param servers the site's heads and copies. Not all have to answer
 * @param replicator empty if only the replica's machines are left
 * @param choice what may be given up if tables are missing
 * @param acceptsOldGrants whether to make the grants even if the source's last DDL, which may have
 *     revoked one, was not read
 * @param othersStopped the operator's word that the site's servers which do not answer stay off
 */
public record PromotionRequest(
    List<DatabaseUri> servers,
    Optional<Replicator> replicator,
    boolean sourceLost,
    PromotionChoice choice,
    boolean acceptsOldGrants,
    boolean othersStopped) {

  /** The replicator that feeds {@code site}, with its id if that is known. */
  public record Replicator(Config config, Site site, Optional<String> id) {}

  /** A promotion that stops the source, and gives up nothing. */
  public static PromotionRequest planned(Replicator replicator) {
    return new PromotionRequest(
        replicator.site().servers(),
        Optional.of(replicator),
        false,
        PromotionChoice.NONE,
        false,
        false);
  }

  /** A promotion with neither the source nor the queues. */
  public static PromotionRequest ofServers(List<DatabaseUri> servers) {
    return new PromotionRequest(
        servers, Optional.empty(), true, PromotionChoice.NONE, false, false);
  }

  /** A single server, or a head and the copies that it reads. */
  public static List<DatabaseUri> serversBehind(DatabaseUri readerEndpoint) {
    Database database = Database.replica(readerEndpoint);
    try (Scope scope = new Scope()) {
      List<DatabaseUri> servers = new ArrayList<>(List.of(readerEndpoint));
      servers.addAll(ForeignServer.copiesRead(database.open(scope, "check")));
      return servers;
    } catch (SQLException e) {
      throw new ProblemException(List.of(database.cannotUse(e)));
    }
  }

  Optional<Config> config() {
    return replicator.map(Replicator::config);
  }

  /** How many connections apply has to each copy; 0 if that is not known. */
  int applyConnections() {
    return config().map(known -> known.apply().connections()).orElse(0);
  }

  /** Empty unless it is a PostgreSQL database. */
  Optional<DatabaseUri> source() {
    return config()
        .map(Config::source)
        .filter(DatabaseUri.class::isInstance)
        .map(DatabaseUri.class::cast);
  }

  boolean canBePlanned() {
    return source().isPresent() && !config().orElseThrow().members().isEmpty();
  }

  List<Site> otherSites() {
    return replicator.stream()
        .flatMap(
            it ->
                it.config().sites().stream().filter(site -> !site.name().equals(it.site().name())))
        .toList();
  }

  /** The drain of a stopped source has ended with every table open, and no later commit counts. */
  PromotionChoice choiceFor(PromotionInputs inputs) {
    return inputs.planned() ? new PromotionChoice(true, choice.without()) : choice;
  }
}
