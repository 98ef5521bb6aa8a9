package tidemark.node.command.promote;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.PromotedCheck;

/**
 * The sites that have been promoted already. If the source has gone on since, that was a drill, and
 * it is for the operator to judge. A source that is stopped for another site is refused by {@link
 * OldSource}.
 *
 * @param promoted by name, with the final LSN; {@link Lsn#MAX} until that is decided
 * @param fencing those whose promotion has announced its fence, and has yet to decide its final LSN
 */
record OtherSites(Map<String, Lsn> promoted, Set<String> fencing) {
  /** After a disaster, they are likely to be away. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static final Duration FENCE_TIMEOUT = Duration.ofSeconds(60);

  /** A fence ends the sessions that it finds, and ours may be one. */
  private static final int TRIES = 3;

  /**
   * Announces the fence of our own servers, and then asks. Of two promotions that race, at least
   * one sees the other, and backs off until that has its final LSN or has backed off too.
   */
  static OtherSites askBeforeFencing(
      List<Site> others, List<SiteServer> own, DatabaseUri chosen, ProgressListener listener)
      throws SQLException, InterruptedException {
    boolean said = false;
    for (long since = System.nanoTime(); ; ) {
      announceFence(own, true);
      OtherSites answer = ask(others);
      if (answer.fencing().isEmpty()) {
        return answer;
      }
      announceFence(own, false);
      String rivals = String.join(", ", answer.fencing());
      if (System.nanoTime() - since > FENCE_TIMEOUT.toNanos()) {
        throw new ProblemException(
            "site %s is being promoted".formatted(rivals),
            "Promoting this site too would leave two writable databases.",
            "Wait for that promotion. If it hangs, end it and its sessions; if it has fenced its site, run it again. If you have given that site up, run: tidemark promote --source-lost --replica "
                + chosen);
      } else if (!said) {
        said = true;
        listener.say("waiting for site %s, which is being promoted too".formatted(rivals));
      }
      // Longer the longer an answer takes, so that the two fall out of step.
      long waited = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - since);
      Thread.sleep(ThreadLocalRandom.current().nextLong(100 + 2 * Math.min(waited, 5000)));
    }
  }

  private static void announceFence(List<SiteServer> own, boolean imminent) throws SQLException {
    for (SiteServer server : own) {
      PromotionLock.announceFence(server.session(), imminent);
    }
  }

  static OtherSites ask(List<Site> others) throws InterruptedException {
    OtherSites answer =
        new OtherSites(new ConcurrentSkipListMap<>(), new ConcurrentSkipListSet<>());
    CountDownLatch asked =
        new CountDownLatch(others.stream().mapToInt(site -> site.servers().size()).sum());
    try (Scope scope = new Scope()) {
      for (Site site : others) {
        for (DatabaseUri server : site.servers()) {
          scope.spawn(
              "check",
              () -> {
                answer.add(scope, site.name(), server);
                asked.countDown();
              });
        }
      }
      boolean unused = asked.await(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
    answer
        .promoted()
        .forEach(
            (site, lsn) -> {
              if (lsn.equals(Lsn.MAX)) {
                answer.fencing().add(site);
              } else {
                answer.fencing().remove(site);
              }
            });
    return answer;
  }

  /** The announcement is looked for first: it lasts until the fence has committed. */
  private void add(Scope scope, String site, DatabaseUri server) {
    for (int tried = 0; tried < TRIES; tried++) {
      try {
        Session session = Database.replica(server).open(scope, "check");
        if (PromotionLock.isFenceAnnounced(session)) {
          fencing.add(site);
        }
        if (PromotedCheck.isPromoted(session)) {
          Lsn lsn =
              session
                  .first("SELECT final_lsn FROM tidemark.promotion", row -> row.getString(1))
                  .map(Lsn::parse)
                  .orElse(Lsn.MAX);
          promoted.merge(site, lsn, Lsn::min);
        }
        return;
      } catch (SQLException | ProblemException e) {
        // After the last try, it has no say.
      }
    }
  }

  List<String> warnings() {
    return promoted.keySet().stream()
        .map(
            "WARNING: site %s has been promoted already. With this one, two databases will take writes."
                ::formatted)
        .toList();
  }

  /** Fails if one of them has every commit that the chosen site has, up to its {@code last}. */
  void checkNoneHas(Lsn last, DatabaseUri chosen) {
    promoted.forEach(
        (site, lsn) -> {
          if (lsn.covers(last)) {
            throw new ProblemException(
                "site %s has been promoted already, with every commit that this one has"
                    .formatted(site),
                "Promoting this site too would leave two writable databases.",
                "Use that site. If you have given it up, run: tidemark promote --source-lost --replica "
                    + chosen);
          }
        });
  }
}
