package tidemark.node.gate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.publish.Publisher;
import tidemark.node.config.DatabaseUri;
import tidemark.node.replica.HeadLayout;
import tidemark.node.replica.HeadSession;
import tidemark.node.setup.Setup;
import tidemark.node.task.Retry;
import tidemark.node.task.Scope;

/**
 * Keeps one of a site's heads active, and publishes there the lowest LSN of the copies it reads.
 *
 * <p>Two heads must never answer at once, or a client that moves from one to the other could see
 * the LSN go back. So a new turn first raises the fence on the copies, which then refuse the old
 * head. If some copy cannot be reached, it also waits out the old head's lease. Only then does it
 * look at the gate, and it serves once it has reached that.
 */
final class HeadKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(HeadKeeper.class);
  private static final Duration LEASE = Duration.ofSeconds(2);

  /** The lease, with room for a head's clock that runs slow. */
  private static final long LEASE_OVER_NANOS = LEASE.toNanos() * 11 / 10;

  private static final long RENEW_NANOS = Duration.ofMillis(250).toNanos();
  private static final long POLL_NANOS = Duration.ofMillis(20).toNanos();
  private static final long STAND_BY_MILLIS = 1000;

  private final Term term;
  private final SiteState site;
  private final List<DatabaseUri> heads;
  private final HeadLayout layout;
  private final String lastHeadPath;
  private OptionalInt next = OptionalInt.empty();

  HeadKeeper(Term term, SiteState site) {
    this.term = term;
    this.site = site;
    Setup setup = term.hub().setup();
    heads = site.site().heads();
    layout = new HeadLayout(site.site(), setup.catalog(), setup.plan(), setup.id(), setup.queues());
    lastHeadPath = "/heads/" + HexFormat.of().formatHex(site.site().name().getBytes(UTF_8));
  }

  void start(Scope scope) {
    scope.keep(new Retry("the head of " + site.site().name(), site::headFailed), this::takeTurn);
    for (DatabaseUri head : heads.size() > 1 ? heads : List.<DatabaseUri>of()) {
      scope.keep(new Retry("the spare head " + head), inner -> keepSpare(inner, head));
    }
  }

  /** A new gate starts with the head that readers are on; after a failure, it tries the next. */
  private void takeTurn(Scope scope) throws Exception {
    int index =
        (next.isPresent()
                ? next.getAsInt()
                : term.coordinator().read(lastHeadPath, Integer.class).orElse(0))
            % heads.size();
    next = OptionalInt.of(index + 1);
    long startedNanos = System.nanoTime();
    HeadSession session = new HeadSession(scope, heads.get(index), layout);
    long epoch = term.leadership().nextEpoch();
    term.coordinator().write(lastHeadPath, index);
    Publisher publisher = new Publisher(site.site().shards());
    publisher.published(session.activate(epoch));
    site.beginTurn(heads.get(index), epoch);
    CopyChooser chooser = new CopyChooser(site, session);
    while (!site.copies().stream().allMatch(copy -> copy.fence() >= epoch)
        && heads.size() > 1
        && System.nanoTime() - startedNanos < LEASE_OVER_NANOS) {
      site.due().await(POLL_NANOS);
    }
    Proof proof = new Proof(scope, term.hub().intake(), term.leadership());
    while (!publisher.mayServe()) {
      publish(session, epoch, publisher, chooser);
      proof.gate().ifPresent(publisher::mustReach);
    }
    LOG.info(
        "site {} is consistent and open for reading at {}", site.site().name(), heads.get(index));
    while (true) {
      session.serve(epoch, heads.size() > 1 ? Optional.of(LEASE) : Optional.empty());
      for (long renewed = System.nanoTime(); System.nanoTime() - renewed < RENEW_NANOS; ) {
        publish(session, epoch, publisher, chooser);
      }
    }
  }

  private void publish(HeadSession session, long epoch, Publisher publisher, CopyChooser chooser)
      throws SQLException, InterruptedException {
    site.due().await(POLL_NANOS);
    for (int shard = 0; shard < site.site().shards(); shard++) {
      publisher.hint(shard, chooser.choose(shard));
    }
    if (!site.canShow(publisher.lowestHint())) {
      site.closingIn(publisher.lowestHint());
      term.hub().placer().wakeAll();
    } else if (publisher.isDue()) {
      publisher.published(session.publish(epoch, publisher.lowestHint()));
    }
    term.hub().published(site, publisher.consistent());
  }

  private void keepSpare(Scope scope, DatabaseUri head) throws SQLException, InterruptedException {
    HeadSession session = new HeadSession(scope, head, layout);
    for (long told = 0; ; Thread.sleep(STAND_BY_MILLIS / 10)) {
      long epoch = site.epoch();
      if (epoch != told) {
        session.standBy(epoch);
        told = epoch;
      }
      session.ping();
    }
  }
}
