package tidemark.node.command.promote;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import tidemark.core.ProblemException;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.PromotedCheck;

/**
 * Looks for sites that have been promoted already. That may have been a drill, so it is for the
 * operator to judge. A source that is stopped for another site is refused by {@link OldSource}.
 */
public final class OtherSites {
  /** After a disaster, they are likely to be away. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private OtherSites() {}

  public static List<String> warnings(Config config, Site chosen) throws InterruptedException {
    List<Copy> copies =
        config.copies().stream().filter(copy -> !copy.site().equals(chosen.name())).toList();
    Set<String> promoted = new ConcurrentSkipListSet<>();
    CountDownLatch asked = new CountDownLatch(copies.size());
    try (Scope scope = new Scope()) {
      for (Copy copy : copies) {
        scope.spawn(
            "check",
            () -> {
              try {
                if (PromotedCheck.isPromoted(Database.replica(copy.uri()).open(scope, "check"))) {
                  promoted.add(copy.site());
                }
              } catch (SQLException | ProblemException e) {
                // It has no say.
              }
              asked.countDown();
            });
      }
      boolean unused = asked.await(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
    return promoted.stream()
        .map(
            "WARNING: site %s has been promoted already. With this one, two databases will take writes."
                ::formatted)
        .toList();
  }
}
