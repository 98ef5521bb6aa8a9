package tidemark.node.role.reopen;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ProblemException;
import tidemark.core.controller.ClusterSpec;
import tidemark.core.controller.HeadReopening;
import tidemark.core.controller.ShardViews;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.PublishProposal;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.DatabaseSettings;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.replica.CopyNotBuiltException;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.versions.head.HeadLayout;
import tidemark.node.io.replica.versions.head.HeadSession;
import tidemark.node.io.replica.versions.head.SchemaMarker;
import tidemark.node.role.gate.publish.PublishSession;
import tidemark.node.role.gate.publish.ServerUpkeep;
import tidemark.node.role.gate.term.ClusterSpecs;

/**
 * Watches a site's only head, and carries out {@link HeadReopening} if it has restarted and no gate
 * attends to it.
 */
public final class HeadReopener {
  private static final Logger LOG = LoggerFactory.getLogger(HeadReopener.class);
  private static final long POLL_MILLIS = 500;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** A copy that takes longer is left out. */
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(2);

  /**
   * A gate connects within a second, and is left to do the work. The head must have served as an
   * only one, or the head before it may not have stopped.
   */
  private static final String UNATTENDED =
      """
      SELECT lsn, micros, epoch, gate_token, replicator, queues FROM tidemark.consistent, tidemark_data.head
      WHERE epoch > 0 AND pg_sequence_last_value('tidemark.lease_end') = 9e18 AND now() - pg_postmaster_start_time() > interval '1 s'
        AND NOT EXISTS (SELECT FROM tidemark.serving WHERE tidemark.holds_here(since, made_in))
        AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'tidemark head' AND %s)
      """
          .formatted(Installation.HAS_OUR_RIGHTS);

  private record Head(
      TimedLsn consistent, long epoch, long gateToken, String replicator, long queues) {}

  /**
   * A copy's answer, and the setup that it has stored: ZooKeeper has that too, but may be out of
   * reach.
   */
  private record Answer(HeadReopening.Copy copy, Setup setup, DatabaseSettings settings) {}

  private final Config config;
  private final Site site;
  private final ClusterSpec.Site spec;
  private final DatabaseUri uri;

  public HeadReopener(Config config, Site site) {
    this.config = config;
    this.site = site;
    spec = ClusterSpecs.of(site);
    uri = site.heads().get(0);
  }

  /** The gate reports a head that is down, so this does not. */
  public void start(Scope scope) {
    scope.spawnQuietlyWithRetry("watching the head of " + site.name(), this::watch);
  }

  private void watch(Scope scope) throws SQLException, InterruptedException {
    Session session = new Database("head", uri).open(scope, "reopen").withNetworkTimeout(TIMEOUT);
    for (; !PromotedCheck.isPromoted(session); Thread.sleep(POLL_MILLIS)) {
      Optional<Head> head =
          session.first(
              UNATTENDED,
              row ->
                  new Head(
                      Session.timedLsn(row),
                      row.getLong(3),
                      row.getLong(4),
                      row.getString(5),
                      row.getLong(6)));
      if (head.isPresent()) {
        try (Scope attempt = scope.own(new Scope())) {
          reopen(attempt, head.get(), session);
        }
      }
    }
  }

  private void reopen(Scope scope, Head head, Session watching)
      throws SQLException, InterruptedException {
    List<Answer> answers = askCopies(scope, head);
    Optional<HeadReopening.Plan> plan =
        HeadReopening.plan(
            spec, head.consistent(), head.epoch(), answers.stream().map(Answer::copy).toList());
    if (plan.isEmpty()) {
      return;
    }
    Setup setup = answers.get(0).setup();
    HeadSession session =
        new HeadSession(
            scope,
            uri,
            new HeadLayout(
                site, setup.plan(), setup.id(), setup.queues(), config.apply().evictAfter()));
    watching.ping(); // The copies' answers hold only if the head has not restarted again since.
    session.lease().actFor(head.gateToken(), plan.get().epoch());
    for (HeadReopening.Copy copy : plan.get().read()) {
      session
          .lease()
          .readFrom(
              config.copy(copy.spec().name()),
              Optional.of(new SchemaMarker(copy.views().marker(), copy.views().fingerprint())));
    }
    TimedLsn consistent = head.consistent();
    if (plan.get().publish().isPresent()) {
      HeadReopening.Copy bound = plan.get().publish().get();
      CatalogVersions.Entry catalog = ClusterSpecs.entry(bound.catalog());
      session.setPublished(catalog);
      if (!session.follow(catalog)
          || (site.waitsForClosedTables() && !session.quarantined().isEmpty())) {
        return;
      }
      consistent = session.publish(bound.consistent());
    }
    Answer latest =
        answers.stream()
            .max(Comparator.comparing(it -> it.copy().consistent().lsn()))
            .orElseThrow();
    ServerUpkeep.runOnce(config, setup, latest.settings(), site, session.session());
    session.serve();
    LOG.info(
        "site {} has all that was published, and is open for reading at {} without a gate",
        site.name(),
        consistent);
  }

  private List<Answer> askCopies(Scope scope, Head head) throws InterruptedException {
    Map<Copy, Answer> answers = new ConcurrentHashMap<>();
    CountDownLatch ended = new CountDownLatch(site.copies().size());
    for (Copy copy : site.copies()) {
      scope.spawn(
          "asking " + copy.name(),
          () -> {
            try {
              ask(scope, copy, head).ifPresent(answer -> answers.put(copy, answer));
            } catch (SQLException | CopyNotBuiltException | ProblemException e) {
              LOG.debug("{} cannot vouch for its head", copy.name(), e);
            } finally {
              ended.countDown();
            }
          });
    }
    if (!ended.await(COPY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
      LOG.debug("not all copies of {} have answered", site.name());
    }
    return site.copies().stream().map(answers::get).filter(Objects::nonNull).toList();
  }

  private Optional<Answer> ask(Scope scope, Copy copy, Head head)
      throws SQLException, CopyNotBuiltException {
    Replica replica = new Replica(config, copy, head.replicator(), head.queues());
    Session plain = replica.open(scope, "reopen");
    Optional<Setup> setup =
        Setup.on(new Installation(plain)).filter(found -> found.id().equals(head.replicator()));
    if (setup.isEmpty()) {
      return Optional.empty();
    }
    // Of several catalogs, the last is that of the consistent LSN.
    AtomicReference<CatalogVersions.Entry> catalog = new AtomicReference<>();
    AtomicReference<SchemaMarker> marker = new AtomicReference<>();
    List<QuarantinedRelation> quarantined = new ArrayList<>();
    PublishSession session = new PublishSession(scope, replica, site, List.of(), catalog::set);
    session.watchQuarantine(quarantined::addAll);
    session.keepSchemaMarker(marker::set);
    boolean wasCurrent = session.isCurrent(); // A rebuild may begin or end at any time.
    TimedLsn consistent = session.publish(PublishProposal.NONE);
    Optional<Long> fence =
        plain.first(
            "SELECT fence FROM tidemark_data.shard WHERE reopens = ?",
            row -> row.getLong(1),
            uri.location());
    if (fence.isEmpty()) {
      return Optional.empty(); // The gate's file has another head, or no apply node for the site.
    }
    return Optional.of(
        new Answer(
            new HeadReopening.Copy(
                spec.copies().get(site.copies().indexOf(copy)),
                consistent,
                wasCurrent && session.isCurrent(),
                fence.get(),
                session.floor(),
                ClusterSpecs.version(catalog.get(), false),
                new ShardViews(marker.get().name(), marker.get().fingerprint()),
                !quarantined.isEmpty(),
                session.unwaited()),
            setup.get(),
            DatabaseSettings.ofCopy(plain)));
  }
}
