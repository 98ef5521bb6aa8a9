package tidemark.node.command.promote;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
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
 */
record OtherSites(Map<String, Lsn> promoted) {
  static final OtherSites NONE = new OtherSites(Map.of());

  /** After a disaster, they are likely to be away. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  static OtherSites ask(Config config, Site chosen) throws InterruptedException {
    List<Copy> copies =
        config.copies().stream().filter(copy -> !copy.site().equals(chosen.name())).toList();
    Map<String, Lsn> promoted = new ConcurrentSkipListMap<>();
    CountDownLatch asked = new CountDownLatch(copies.size());
    try (Scope scope = new Scope()) {
      for (Copy copy : copies) {
        scope.spawn(
            "check",
            () -> {
              try {
                Session session = Database.replica(copy.uri()).open(scope, "check");
                if (PromotedCheck.isPromoted(session)) {
                  Lsn lsn =
                      session
                          .first(
                              "SELECT final_lsn FROM tidemark.promotion", row -> row.getString(1))
                          .map(Lsn::parse)
                          .orElse(Lsn.MAX);
                  promoted.merge(copy.site(), lsn, Lsn::min);
                }
              } catch (SQLException | ProblemException e) {
                // It has no say.
              }
              asked.countDown();
            });
      }
      boolean unused = asked.await(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
    return new OtherSites(promoted);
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
