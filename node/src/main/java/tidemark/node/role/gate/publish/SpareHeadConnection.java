package tidemark.node.role.gate.publish;

import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.controller.MaintainSpareHead;
import tidemark.core.controller.SpareHeadEvent;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.ReaderEviction;
import tidemark.node.io.replica.follow.DefinitionFollower;
import tidemark.node.io.replica.follow.FollowingSpare;
import tidemark.node.io.replica.follow.NotCarried;
import tidemark.node.io.replica.versions.head.HeadLayout;
import tidemark.node.io.replica.versions.head.HeadSession;
import tidemark.node.role.gate.term.ClusterSpecs;
import tidemark.node.role.gate.term.ControllerDriver;
import tidemark.node.role.gate.term.LeaderTerm;

/** Carries out the controller's {@link MaintainSpareHead} actions on one head. */
final class SpareHeadConnection {
  private final LeaderTerm term;
  private final ControllerDriver controller;
  private final HeadLayout layout;
  private final String site;
  private final int head;
  private final DatabaseUri uri;

  /** The last for which the head had just the published tables. */
  private volatile FollowingSpare.Published published;

  SpareHeadConnection(LeaderTerm term, HeadLayout layout, int head) {
    this.term = term;
    controller = term.controller();
    this.layout = layout;
    this.head = head;
    site = layout.site().name();
    uri = layout.site().heads().get(head);
  }

  void start(Scope scope) {
    scope.spawnWithRetry(
        new Retry(
            "the spare head " + uri,
            reason -> controller.post(new SpareHeadEvent.Failed(site, head, reason))),
        this::runSession);
  }

  private void runSession(Scope scope) throws SQLException, InterruptedException {
    HeadSession session = new HeadSession(scope, uri, layout);
    ServerUpkeep upkeep = new ServerUpkeep(term, layout.site(), uri, session.session());
    controller.post(new SpareHeadEvent.Connected(site, head));
    Optional<Scope> following = Optional.empty();
    for (long toldEpoch = 0; ; ) {
      MaintainSpareHead action =
          controller.take(MaintainSpareHead.class, ControllerDriver.headName(site, head));
      if (action.activeEpoch() != toldEpoch || action.schema().isEmpty()) {
        following.ifPresent(Scope::close);
        following = Optional.empty();
      }
      if (action.activeEpoch() != toldEpoch) {
        session.standBy(action.activeEpoch());
        toldEpoch = action.activeEpoch();
      }
      if (action.commits()) {
        session.commitNothing();
      } else {
        session.ping();
      }
      upkeep.runIfDue();
      boolean hasTarget = action.schema().isPresent() && follow(action.schema().get(), session);
      if (hasTarget && toldEpoch != 0 && isPublished(action.schema().get())) {
        MaintainSpareHead.Schema schema = action.schema().get();
        published = new FollowingSpare.Published(schema.consistent(), schema.published().since());
        if (following.isEmpty()) {
          following = Optional.of(followDefinitions(scope, toldEpoch));
        }
      }
      controller.post(new SpareHeadEvent.Maintained(site, head, hasTarget, session.quarantined()));
    }
  }

  private static boolean isPublished(MaintainSpareHead.Schema schema) {
    return !schema.consistent().equals(Lsn.ZERO)
        && schema.target().since().equals(schema.published().since());
  }

  /** In the background, since no schema change has to wait for it. */
  private Scope followDefinitions(Scope parent, long activeEpoch) {
    Scope following = parent.own(new Scope());
    Database database = new Database("head", uri);
    following.spawnQuietlyWithRetry(
        "following definitions on the spare head " + uri,
        scope ->
            new DefinitionFollower(
                    new FollowingSpare(
                        scope, layout.site(), layout.queues(), activeEpoch, () -> published),
                    new ReaderEviction(database, layout.evictAfter()))
                .watch(
                    database.open(scope, "follow").withNetworkTimeout(Replica.NETWORK_TIMEOUT),
                    uri.toString(),
                    new NotCarried()));
    return following;
  }

  private static boolean follow(MaintainSpareHead.Schema schema, HeadSession session)
      throws SQLException {
    session.setPublished(ClusterSpecs.entry(schema.published()));
    CatalogVersions.Entry target = ClusterSpecs.entry(schema.target());
    boolean hasTarget =
        target.since().equals(schema.published().since())
            ? session.follow(target)
            : session.prepare(target);
    session.releaseNamesOfSpare();
    return hasTarget;
  }
}
