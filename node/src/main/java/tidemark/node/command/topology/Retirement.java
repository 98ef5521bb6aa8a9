package tidemark.node.command.topology;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.config.TopologyEdit;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.replica.RetiredCheck;
import tidemark.node.io.replica.versions.cutoff.CutoffListing;
import tidemark.node.role.SameReplicatorCheck;
import tidemark.node.status.LsnWaiter;
import tidemark.node.status.Status;
import tidemark.node.status.StatusClient;

/**
 * Takes a site out. It stops advancing first, and refuses readers only once the others have reached
 * its last LSN. So a reader that it sends away finds no older state elsewhere.
 *
 * @param timeout how long another site may take to reach an LSN
 */
public record Retirement(TopologyChange change, Site site, Duration timeout) {
  /** While a gate starts, it has no LSN and a head may refuse readers. */
  private static final int LOOKS = 20;

  private static final long LOOK_MILLIS = 500;

  private static final String NO_SUCH_DATABASE = "3D000";

  /** A pin's name is its LSN. */
  private static final String PIN = "\\p{XDigit}+/\\p{XDigit}+";

  /** The site may be out of the configuration already, if an earlier command was interrupted. */
  public static Retirement of(
      TopologyChange change, String name, List<DatabaseUri> logins, Duration timeout) {
    Config config = change.current();
    Site site =
        config.topology().retired().stream()
            .filter(each -> each.name().equals(name) && !config.hasSite(name))
            .reduce((earlier, later) -> later)
            .map(each -> each.withLoginsFrom(logins))
            .orElseGet(() -> config.site(name));
    return new Retirement(change, site, timeout);
  }

  /** Fails if the site cannot be retired. Empty if it is out of the configuration already. */
  public Optional<TopologyEdit> check() throws Exception {
    Config config = change.current();
    if (!config.hasSite(site.name())) {
      return Optional.empty();
    }
    List<Site> heirs = heirs();
    for (int looks = 0; heirs.isEmpty() && config.sites().size() > 1 && looks < LOOKS; looks++) {
      Thread.sleep(LOOK_MILLIS);
      heirs = heirs();
    }
    if (heirs.isEmpty()) {
      throw new ConfigException(
          "site %s cannot be retired".formatted(site.name()),
          "No other site answers readers.",
          "Add one with \"tidemark reload\", and wait until it is open. To end the replication, run \"tidemark destroy\".");
    }
    checkCutoffs(heirs);
    TopologyEdit edit = TopologyEdit.retiring(config, site, heirs.get(0));
    change.check(edit);
    awaitHeirs(heirs, "Nothing was changed.");
    checkWhole(heirs);
    return Optional.of(edit);
  }

  /** Fails unless every server of the site is closed. It can then be repeated. */
  public void carryOut(Optional<TopologyEdit> edit) throws Exception {
    // Asked first: a head may refuse readers for a moment while the gate starts again.
    List<Site> heirs = heirs();
    if (edit.isPresent()) {
      change.commit(edit.get());
    }
    String hint =
        "Site %s is out of the configuration, and may still answer readers. Repeat this command to close it."
            .formatted(site.name());
    change.awaitGateWithout(site, hint);
    awaitHeirs(
        heirs.isEmpty()
            ? edit.map(TopologyEdit::after).orElse(change.current()).sites().subList(0, 1)
            : heirs,
        hint);
    List<Problem> open = new ArrayList<>();
    for (DatabaseUri server : stillOurs(site.servers())) {
      try {
        RetiredCheck.close(server);
      } catch (SQLException e) {
        if (!isDropped(e)) {
          open.add(new Problem("could not close " + server, Database.firstLine(e), hint));
        }
      }
    }
    if (!open.isEmpty()) {
      throw new ProblemException(open);
    }
    // Only now: the records say which head has the lease, and which server may still answer.
    change.forget(site);
  }

  private static boolean isDropped(SQLException refusal) {
    return NO_SUCH_DATABASE.equals(refusal.getSQLState());
  }

  /** Another replicator may have been given the address of a site that was dead or retired. */
  private List<DatabaseUri> stillOurs(List<DatabaseUri> servers) throws Exception {
    Optional<String> ours = change.replicator();
    return servers.stream()
        .filter(
            server -> {
              Optional<String> owner = SameReplicatorCheck.replicatorOf(server);
              return owner.isEmpty() || ours.isEmpty() || owner.equals(ours);
            })
        .toList();
  }

  /** The other sites that answer readers. */
  private List<Site> heirs() {
    return change.current().sites().stream()
        .filter(other -> !other.name().equals(site.name()) && answers(other))
        .toList();
  }

  private void awaitHeirs(List<Site> heirs, String hint) throws Exception {
    Lsn last = Lsn.ZERO;
    for (DatabaseUri server : stillOurs(site.readerEndpoints())) {
      Optional<Lsn> published = published(server);
      last = last.max(published.isPresent() ? published.get() : gateLsn(hint));
    }
    for (Site heir : heirs) {
      LsnWaiter waiter = LsnWaiter.at(heir, () -> Optional.of(change.current()));
      if (waiter.await(last, Optional.of(timeout)).isEmpty()) {
        throw new ProblemException(
            "site %s has not reached %s, which site %s may have shown"
                .formatted(heir.name(), last, site.name()),
            waiter.explain(last),
            hint);
      }
    }
  }

  /** No site has published more than this, so it stands in for a server that does not answer. */
  private Lsn gateLsn(String hint) throws InterruptedException {
    for (int looks = 0; looks < LOOKS; looks++, Thread.sleep(LOOK_MILLIS)) {
      Optional<Lsn> gate =
          StatusClient.ask(change.current())
              .map(Status::gateLsn)
              .map(Lsn::parse)
              .filter(lsn -> !lsn.equals(Lsn.ZERO));
      if (gate.isPresent()) {
        return gate.get();
      }
    }
    throw new ProblemException(
        "what site %s has shown is unknown".formatted(site.name()),
        "One of its servers does not answer, and neither does a gate.",
        hint);
  }

  /** A site that was filled from the source lacks the earlier cut-offs. */
  private void checkCutoffs(List<Site> heirs) {
    CutoffListing own = CutoffListing.of(List.of(site));
    CutoffListing others = CutoffListing.of(heirs);
    List<String> lost =
        own.entries().stream()
            .map(CutoffListing.Entry::name)
            .filter(
                name ->
                    !name.matches(PIN)
                        && !own.readable(name).isEmpty()
                        && others.readable(name).isEmpty())
            .toList();
    if (!lost.isEmpty()) {
      throw new ConfigException(
          "only site %s has the cut-offs %s".formatted(site.name(), lost),
          "",
          "Export them if you need them, and then run \"tidemark cutoff drop\", or wait until they expire.");
    }
  }

  private void checkWhole(List<Site> heirs) throws InterruptedException {
    Optional<Status> status = StatusClient.ask(change.current());
    Predicate<Site> lacksTables =
        each -> status.flatMap(all -> all.site(each.name())).map(Status.Site::closed).isPresent();
    if (heirs.stream().allMatch(lacksTables) && !lacksTables.test(site) && answers(site)) {
      throw new ProblemException(
          "only site %s has no closed table".formatted(site.name()),
          "",
          "See \"tidemark status\", and repeat this command when another is whole.");
    }
  }

  private static boolean answers(Site site) {
    try (Scope scope = new Scope()) {
      return !PromotedCheck.isPromoted(CutoffListing.connect(scope, site));
    } catch (SQLException e) {
      return false;
    }
  }

  /** Zero for a database that is empty, dropped or promoted, and empty if it does not answer. */
  static Optional<Lsn> published(DatabaseUri server) {
    try (Scope scope = new Scope()) {
      Session session = Database.replica(server).open(scope, "retire");
      return Optional.of(
          PromotedCheck.isPromoted(session) || !session.hasRelation("tidemark.consistent")
              ? Lsn.ZERO
              : new Lsn(session.number("SELECT coalesce(max(lsn), 0) FROM tidemark.consistent")));
    } catch (SQLException e) {
      return isDropped(e) ? Optional.of(Lsn.ZERO) : Optional.empty();
    }
  }
}
