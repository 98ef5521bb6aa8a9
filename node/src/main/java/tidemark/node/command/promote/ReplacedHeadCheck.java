package tidemark.node.command.promote;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ProblemException;
import tidemark.core.election.HeadEpoch;
import tidemark.core.log.Lsn;
import tidemark.core.routing.Shard;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.command.promote.SiteServer.CopyContents;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.replica.PromotedPeers;
import tidemark.node.io.replica.ddl.FormerState;
import tidemark.node.io.replica.versions.head.ForeignServer;

/**
 * A head that was away with its copies does not know that another took over. The site's other
 * copies do. They are never fenced: the head's list of them may be out of date.
 */
final class ReplacedHeadCheck {
  private static final Logger LOG = LoggerFactory.getLogger(ReplacedHeadCheck.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** How far the state that a copy would give reaches. */
  record Reach(Shard shard, Lsn resolved, Lsn lastCommit) {}

  private ReplacedHeadCheck() {}

  /**
   * Fails if a copy has followed a later head to a later state, or has been promoted with this one.
   * Returns what is in doubt, and adds the copies that do not answer to {@code silent}.
   */
  static List<String> check(ReachableServers reachable, Collection<DatabaseUri> silent)
      throws SQLException {
    Optional<SiteServer> head = reachable.servers().stream().filter(SiteServer::isHead).findAny();
    if (head.isEmpty()) {
      return List.of();
    }
    List<DatabaseUri> others = otherCopies(head.get());
    if (others.isEmpty()) {
      return List.of();
    }
    String replicator = head.get().session().text("SELECT replicator FROM tidemark_data.head");
    long epoch = head.get().published().epoch();
    FormerStates former = new FormerStates(reachable);
    List<Reach> shards = former.areNeeded() ? former.reaches() : reaches(reachable.best());
    Lsn reached = shards.stream().map(Reach::resolved).reduce(Lsn.MAX, Lsn::min);
    Lsn last = shards.stream().map(Reach::lastCommit).reduce(Lsn.ZERO, Lsn::max);
    Set<Shard> ahead = new HashSet<>();
    shards.stream()
        .filter(copy -> !reached.covers(copy.resolved()))
        .forEach(copy -> ahead.add(copy.shard()));
    List<String> doubts = new ArrayList<>();
    Optional<DatabaseUri> witness = Optional.empty();
    boolean isCertain = false;
    int unknown = 0;
    for (DatabaseUri copy : others) {
      try (Scope scope = new Scope()) {
        Session session = Database.replica(copy).open(scope, "check").withNetworkTimeout(TIMEOUT);
        if (PromotedCheck.isPromoted(session)) {
          doubts.add(
              "WARNING: a promotion has reached the copy %s already. With this one, two databases may take writes."
                  .formatted(copy));
          if (hasFinalLsnBelow(session, copy, reached.min(last))) {
            unknown++;
            continue;
          }
        }
        Optional<CopyContents> contents =
            SiteServer.contents(session).filter(its -> its.replicator().equals(replicator));
        if (contents.isEmpty()) {
          unknown++;
        } else if (!reached.covers(contents.get().resolved().lsn())) {
          ahead.add(SiteServer.shardAt(session.text("SELECT place FROM tidemark_data.setup")));
          if (!HeadEpoch.isAtLeast(epoch, contents.get().fence())
              && !reached.covers(SiteServer.lastCommit(session))) {
            witness = Optional.of(copy);
            isCertain = true;
          }
        }
        // A copy that is filled anew has forgotten which head it followed.
        if (!isCertain && hasFormerCommitsAbove(session, replicator, reached)) {
          witness = Optional.of(copy);
        }
      } catch (SQLException e) {
        unknown++;
        silent.add(copy);
        doubts.add(
            "The copy %s could not be asked. If another head has read from it, readers may have seen more than is promoted."
                .formatted(copy));
      }
    }
    // A head publishes only what some copy of every shard has.
    if (witness.isPresent() && ahead.size() + unknown >= shards.size()) {
      throw new ProblemException(
          "the head %s %s been replaced by another"
              .formatted(head.get().uri(), isCertain ? "has" : "may have"),
          "Its copies reach only %s, and %s has later commits, which readers may have seen. Nothing was changed."
              .formatted(reached, witness.get()),
          "Name the other head with --replica, or give the cluster file with --config. To give those commits up, stop that copy.");
    }
    return doubts;
  }

  private static List<Reach> reaches(ReachableServers.Best best) throws SQLException {
    List<Reach> reaches = new ArrayList<>();
    for (SiteServer copy : best.shards()) {
      Lsn resolved = copy.contents().orElseThrow().resolved().lsn();
      reaches.add(new Reach(copy.shard(), resolved, copy.lastCommit()));
    }
    return reaches;
  }

  private static boolean hasFormerCommitsAbove(Session copy, String replicator, Lsn reached)
      throws SQLException {
    FormerState former = new FormerState(copy);
    return copy.hasRelation("tidemark_data.former")
        && copy.queryBoolean("SELECT id = ? FROM tidemark_data.setup", replicator)
        && former.range().filter(range -> !reached.covers(range.resolved())).isPresent()
        && !reached.covers(former.lastCommit());
  }

  /**
   * Leaves word of the fenced copies on the others that answer, so that no gate opens another head
   * on those while it cannot reach these. A gate ignores word of a server that is not in its site.
   */
  static void tellOthers(ReachableServers fenced, Collection<DatabaseUri> skipped)
      throws SQLException {
    Optional<SiteServer> head = fenced.servers().stream().filter(SiteServer::isHead).findAny();
    if (head.isEmpty()) {
      return;
    }
    List<String> locations =
        fenced.servers().stream()
            .filter(server -> !server.isHead())
            .map(server -> server.uri().location())
            .toList();
    for (DatabaseUri copy : otherCopies(head.get())) {
      if (skipped.stream().noneMatch(copy::isSameDatabase)) {
        try (Scope scope = new Scope()) {
          PromotedPeers.record(
              Database.replica(copy).open(scope, "check").withNetworkTimeout(TIMEOUT), locations);
        } catch (SQLException e) {
          LOG.debug("cannot tell {} of the promotion", copy, e); // It is away, or no longer a copy.
        }
      }
    }
  }

  /** Those that the head does not read. */
  private static List<DatabaseUri> otherCopies(SiteServer head) throws SQLException {
    List<DatabaseUri> read = ForeignServer.copiesRead(head.session());
    List<DatabaseUri> others = new ArrayList<>(ForeignServer.copiesProbed(head.session()));
    if (read.stream().anyMatch(copy -> others.stream().noneMatch(copy::isSameDatabase))) {
      // It has been pointed at restored copies, and the others are the original's.
      return List.of();
    }
    others.removeIf(copy -> read.stream().anyMatch(copy::isSameDatabase));
    return others;
  }

  /** Fails if its promotion has every commit up to {@code last}. False until that has decided. */
  private static boolean hasFinalLsnBelow(Session session, DatabaseUri copy, Lsn last)
      throws SQLException {
    Optional<Lsn> end =
        session
            .first("SELECT final_lsn FROM tidemark.promotion", row -> row.getString(1))
            .map(Lsn::parse);
    if (end.filter(lsn -> lsn.covers(last)).isPresent()) {
      throw new ProblemException(
          "the copy %s has been promoted already, with every commit that this head can show"
              .formatted(copy),
          "Promoting this head too would leave two writable databases. Nothing was changed.",
          "Use the promoted database. If you have given it up, stop that copy.");
    }
    return end.isPresent();
  }
}
