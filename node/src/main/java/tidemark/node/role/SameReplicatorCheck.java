package tidemark.node.role;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.ProblemException;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.source.Source;

/**
 * Checks that the data directories, the replica and the source that a command is about to use
 * belong to one replicator. It changes nothing, and fails with a {@link ConfigException}. What is
 * empty or does not answer has no say: a command that needs it fails by itself.
 */
public final class SameReplicatorCheck {
  private static final Duration FIRST_ANSWER = Duration.ofSeconds(5);

  /** So that a spare server which hangs does not hold up every command. */
  private static final Duration OTHER_ANSWERS = Duration.ofSeconds(1);

  /**
   * What a data directory or a database says of itself.
   *
   * @param slot empty for a head, and during an initial sync
   */
  private record Claim(String subject, String replicator, Optional<Source.Slot> slot) {}

  private final Config config;
  private final List<Claim> claims;

  private SameReplicatorCheck(Config config, List<Claim> claims) {
    this.config = config;
    this.claims = claims;
  }

  /** Compares the data directories on this machine, the copies and the heads. */
  public static SameReplicatorCheck ofReplica(Config config) {
    List<Claim> claims = new ArrayList<>();
    config.members().forEach(member -> claimOf(member).ifPresent(claims::add));
    claims.addAll(claimsOfServers(config));
    if (claims.stream().map(Claim::replicator).distinct().count() > 1) {
      throw disagreement(claims);
    }
    return new SameReplicatorCheck(config, claims);
  }

  /** The same, and the source. */
  public static void ofAll(Config config) {
    ofReplica(config).andSource();
  }

  /** For a node that starts. One foreign copy is that copy's trouble, and stops no node. */
  public static SameReplicatorCheck ofNode(Config config, NodeConfig self) {
    Optional<Claim> own = claimOf(self);
    List<Claim> servers = own.isEmpty() ? List.of() : claimsOfServers(config);
    if (!servers.isEmpty()
        && servers.stream().noneMatch(each -> each.replicator().equals(own.get().replicator()))) {
      throw disagreement(Stream.concat(own.stream(), servers.stream()).toList());
    }
    return new SameReplicatorCheck(config, own.stream().toList());
  }

  /** The id that they agree on, if any has one. */
  public Optional<String> replicator() {
    return claims.stream().map(Claim::replicator).findFirst();
  }

  /** Fails if the source answers, and is not the one that they were filled from. */
  public void andSource() {
    List<Source.Slot> slots =
        claims.stream().flatMap(each -> each.slot().stream()).distinct().toList();
    if (slots.isEmpty() || !(config.source() instanceof DatabaseUri)) {
      return;
    }
    try {
      requireSourceOf(slots.get(0));
    } catch (ConfigException stranger) {
      // The first may be that of a node which has missed a switchover.
      Source.Slot latest = Collections.max(slots, Comparator.comparingInt(Source.Slot::attempt));
      if (latest.equals(slots.get(0))) {
        throw stranger;
      }
      requireSourceOf(latest);
    }
  }

  private void requireSourceOf(Source.Slot slot) {
    AtomicReference<ConfigException> refusal = new AtomicReference<>();
    CountDownLatch asked = new CountDownLatch(1);
    try (Scope scope = new Scope()) {
      scope.spawn(
          "check",
          () -> {
            try {
              Source.of(config).released(scope, slot);
            } catch (ConfigException stranger) {
              refusal.set(stranger);
            } catch (IOException | SQLException | ProblemException e) {
              // It is down, or has lost the slot.
            }
            asked.countDown();
          });
      awaitAtMost(asked, FIRST_ANSWER);
    }
    if (refusal.get() != null) {
      throw refusal.get();
    }
  }

  private static void awaitAtMost(CountDownLatch answers, Duration limit) {
    boolean unused = Uninterruptibles.awaitUninterruptibly(answers, limit);
  }

  private static ConfigException disagreement(List<Claim> claims) {
    return new ConfigException(
        "the data directory and the databases do not all belong to one replicator",
        claims.stream()
            .map(claim -> "%s belongs to %s.".formatted(claim.subject(), claim.replicator()))
            .collect(Collectors.joining(" ")),
        "Check --config, --data-dir and the URIs. Nothing was changed.");
  }

  private static Optional<Claim> claimOf(NodeConfig member) {
    // A slot from before the last switchover says nothing of the source. A generator's has no
    // number.
    int switchedAt = DataDir.direction(member.dataDir()).attempt();
    return DataDir.owner(member.dataDir())
        .map(
            owner ->
                new Claim(
                    "The data directory " + member.dataDir(),
                    owner.id(),
                    Optional.of(owner.slot())
                        .filter(slot -> switchedAt == 0 || slot.attempt() >= switchedAt)));
  }

  private static List<Claim> claimsOfServers(Config config) {
    List<DatabaseUri> servers =
        Stream.concat(
                config.copies().stream().map(Copy::uri),
                config.sites().stream().flatMap(site -> site.heads().stream()))
            .toList();
    Map<DatabaseUri, Claim> claims = new ConcurrentHashMap<>();
    CountDownLatch any = new CountDownLatch(1);
    CountDownLatch all = new CountDownLatch(servers.size());
    try (Scope scope = new Scope()) {
      for (DatabaseUri server : servers) {
        scope.spawn(
            "check",
            () -> {
              Optional<Claim> claim = claimOf(scope, server);
              claim.ifPresent(found -> claims.put(server, found));
              all.countDown();
              if (claim.flatMap(Claim::slot).isPresent() || all.getCount() == 0) {
                any.countDown();
              }
            });
      }
      awaitAtMost(any, FIRST_ANSWER);
      awaitAtMost(all, OTHER_ANSWERS);
      return servers.stream().map(claims::get).filter(Objects::nonNull).toList();
    }
  }

  /** Empty if the database belongs to none, or does not answer. */
  public static Optional<String> replicatorOf(DatabaseUri server) {
    try (Scope scope = new Scope()) {
      return claimOf(scope, server).map(Claim::replicator);
    }
  }

  private static Optional<Claim> claimOf(Scope scope, DatabaseUri server) {
    String subject = "The replica " + server;
    try {
      Session session = Database.replica(server).open(scope, "check");
      if (session.hasRelation("tidemark_data.head")) {
        return session.first(
            "SELECT replicator FROM tidemark_data.head",
            row -> new Claim(subject, row.getString(1), Optional.empty()));
      }
      return new Installation(session)
          .ofAnyFormat()
          .stored()
          .map(stored -> new Claim(subject, stored.id(), Setup.in(stored).map(Setup::slot)));
    } catch (SQLException | ProblemException e) {
      return Optional.empty();
    }
  }
}
