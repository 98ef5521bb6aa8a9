package tidemark.node.base.config;

import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The sites and nodes that a replicator has, as the last {@code tidemark reload} or retirement left
 * them. It overrides every configuration file, so that a node with an old file undoes nothing. It
 * holds no password: each process takes its logins from its own file.
 *
 * @param version the time of the change in milliseconds, or more, so that it always rises
 * @param source counts only if a file names one of the sites' databases as its source, as it may
 *     after a switchover; null for a generator
 * @param nodes none for a {@code run}
 * @param firstDatabases where the first sites were, by which nodes still know each other
 */
public record Topology(
    long version,
    DatabaseUri source,
    List<Site> sites,
    List<Member> nodes,
    List<Site> retired,
    List<String> firstDatabases) {
  /** Before any change: what the file says. */
  public static final Topology AS_CONFIGURED =
      new Topology(0, null, List.of(), List.of(), List.of(), List.of());

  private static final int MOST_FIRST_DATABASES = 32;

  /** A {@link NodeConfig} as JSON, in which absent values are null. */
  public record Member(
      String name,
      String host,
      int port,
      String queueAddress,
      String site,
      List<NodeConfig.Role> roles,
      String dataDir) {
    static Member of(NodeConfig node) {
      return new Member(
          node.name(),
          node.host(),
          node.port(),
          node.forwardedQueue().orElse(null),
          node.site().orElse(null),
          List.copyOf(node.roles()),
          node.dataDir().toString());
    }

    /** A node keeps the address and directory that the first of {@code known} gives it. */
    NodeConfig among(List<NodeConfig> known) {
      return known.stream()
          .filter(node -> node.name().equals(name))
          .findFirst()
          .orElseGet(
              () ->
                  new NodeConfig(
                      name,
                      host,
                      port,
                      Optional.ofNullable(queueAddress),
                      Optional.empty(),
                      Set.of(),
                      Path.of(dataDir)))
          .withWork(Optional.ofNullable(site), EnumSet.copyOf(roles));
    }
  }

  /** What a process has from its file, before there is a record. */
  public static Topology unversioned(Config config) {
    return of(0, config, List.of(), firstDatabasesOf(config));
  }

  /** The version that follows this one, with the sites and nodes of {@code next}. */
  public Topology followedBy(Config before, Config next, long nowMillis) {
    List<Site> gone =
        Stream.concat(
                retired.stream(),
                before.sites().stream().filter(site -> !next.hasSite(site.name())))
            .filter(site -> next.sites().stream().noneMatch(site::sharesADatabaseWith))
            .toList();
    return of(
        Math.max(version + 1, nowMillis),
        next,
        gone,
        version > 0 ? firstDatabases : firstDatabasesOf(before));
  }

  private static List<String> firstDatabasesOf(Config config) {
    return config.servers().stream()
        .map(DatabaseUri::location)
        .limit(MOST_FIRST_DATABASES)
        .toList();
  }

  private static Topology of(long version, Config next, List<Site> gone, List<String> first) {
    return new Topology(
        version,
        next.source() instanceof DatabaseUri uri ? uri.withoutSecrets() : null,
        withoutSecrets(next.sites()),
        next.members().stream().map(Member::of).toList(),
        withoutSecrets(gone),
        first);
  }

  private static List<Site> withoutSecrets(List<Site> sites) {
    return sites.stream().map(site -> site.withUris(DatabaseUri::withoutSecrets)).toList();
  }

  public boolean isLaterThan(Topology other) {
    return version > other.version;
  }

  /** Whether this is, or has been, a database of one of the sites. */
  public boolean knows(DatabaseUri database) {
    return Stream.concat(sites.stream(), retired.stream())
        .flatMap(site -> site.servers().stream())
        .anyMatch(database::isSameDatabase);
  }

  public Config applyTo(Config config) {
    return applyTo(config, config);
  }

  /** {@code file} is a later reading of the file that {@code config} came from. */
  public Config applyTo(Config config, Config file) {
    if (sites.isEmpty()) {
      return config;
    }
    List<DatabaseUri> logins =
        Stream.of(file, config)
            .flatMap(
                each ->
                    Stream.concat(
                        each.servers().stream(), Direction.databases(each).values().stream()))
            .toList();
    List<NodeConfig> known =
        Stream.concat(config.members().stream(), file.members().stream()).toList();
    boolean isSwitched =
        source != null && config.source() instanceof DatabaseUri named && knows(named);
    return config.withTopology(
        this,
        isSwitched ? source.withLoginFrom(logins) : config.source(),
        sites.stream().map(site -> site.withLoginsFrom(logins)).toList(),
        nodes.isEmpty()
            ? config.members()
            : nodes.stream().map(node -> node.among(known)).toList());
  }
}
