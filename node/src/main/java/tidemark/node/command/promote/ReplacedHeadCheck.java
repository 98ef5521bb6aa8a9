package tidemark.node.command.promote;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.core.election.HeadEpoch;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.head.ForeignServer;

/**
 * A head that was away with its copies does not know that another took over. The site's other
 * copies do. They are only asked, and never fenced: the head's list of them may be out of date.
 */
final class ReplacedHeadCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static final String FENCE_IF_AHEAD =
      "SELECT fence FROM tidemark_data.setup, tidemark_data.shard"
          + " WHERE id = ? AND EXISTS (SELECT FROM tidemark_data.channel WHERE applied_lsn > ?)";

  private ReplacedHeadCheck() {}

  /** Fails if a copy has followed a later head to later commits. Returns what is in doubt. */
  static List<String> check(ReachableServers reachable) throws SQLException {
    Optional<SiteServer> head = reachable.servers().stream().filter(SiteServer::isHead).findAny();
    if (head.isEmpty()) {
      return List.of();
    }
    List<DatabaseUri> read = ForeignServer.copiesRead(head.get().session());
    List<DatabaseUri> others = new ArrayList<>(ForeignServer.copiesProbed(head.get().session()));
    if (read.stream().anyMatch(copy -> others.stream().noneMatch(copy::isSameDatabase))) {
      return List
          .of(); // It has been pointed at restored copies, and the others are the original's.
    }
    others.removeIf(copy -> read.stream().anyMatch(copy::isSameDatabase));
    if (others.isEmpty()) {
      return List.of();
    }
    String replicator = head.get().session().text("SELECT replicator FROM tidemark_data.head");
    long epoch = head.get().published().epoch();
    Lsn reached = reachable.best().resolved().lsn();
    List<String> doubts = new ArrayList<>();
    for (DatabaseUri copy : others) {
      try (Scope scope = new Scope()) {
        Session session = Database.replica(copy).open(scope, "check").withNetworkTimeout(TIMEOUT);
        Optional<Long> fence =
            session.first(FENCE_IF_AHEAD, row -> row.getLong(1), replicator, reached.bits());
        if (fence.filter(its -> !HeadEpoch.isAtLeast(epoch, its)).isPresent()) {
          throw new ProblemException(
              "the head %s has been replaced by another".formatted(head.get().uri()),
              "Its copies reach only %s, and %s has later commits, which readers may have seen. Nothing was changed."
                  .formatted(reached, copy),
              "Name the other head with --replica, or give the cluster file with --config. To give those commits up, stop that copy.");
        }
      } catch (SQLException e) {
        doubts.add(
            "The copy %s could not be asked. If another head has read from it, readers may have seen more than is promoted."
                .formatted(copy));
      }
    }
    return doubts;
  }
}
