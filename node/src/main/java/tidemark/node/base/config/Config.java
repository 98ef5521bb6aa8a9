package tidemark.node.base.config;

import com.google.common.math.IntMath;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import tidemark.core.ProblemException;
import tidemark.core.gate.MaxSkew;

/**
 * All settings of one replicator. {@code docs/reference/settings.md} explains each.
 *
 * @param channels empty unless the operator set it; the first start then uses 40
 * @param captures the number of capture partitions, which divide the channels among them; each has
 *     its own replication stream from the source
 * @param plan the channels of some tables, by qualified name
 * @param flushInterval the shortest time between two flushes of frames
 * @param decoders how many sessions on the source may decode a backlog
 * @param tls the directory of certificates, if the links between nodes use TLS
 * @param existing external ZooKeeper and BookKeeper servers that replace the {@code coordination}
 *     and {@code queue} roles, if any
 * @param topology the record that the sites and members are from, unless they are the file's
 */
public record Config(
    SourceUri source,
    List<Site> sites,
    OptionalInt channels,
    int captures,
    Map<String, List<Integer>> plan,
    TableSelection selection,
    Duration flushInterval,
    int decoders,
    Decoding decoding,
    KeepWal keepWal,
    Queue queue,
    Apply apply,
    Optional<Path> tls,
    Optional<ExternalServices> existing,
    List<NodeConfig> members,
    Topology topology) {
  public static final int DEFAULT_CHANNELS = 40;

  /** The time that the gate spends on one copy or apply node per report interval, with a margin. */
  private static final Duration GATE_TIME_PER_PEER = Duration.ofNanos(300_000);

  /**
   * The keepers of the WAL.
   *
   * @param capBytes how much WAL each may store
   */
  public record KeepWal(boolean isOn, long capBytes) {}

  /**
   * The {@code [queue]} section.
   *
   * @param capBytes how many unapplied bytes all queues may hold before capture is throttled
   * @param rolloverBytes the size at which a channel moves on to a new ledger
   * @param reserveBytes the free space that a bookie leaves on its disk
   */
  public record Queue(
      int replicationFactor,
      long capBytes,
      long rolloverBytes,
      long reserveBytes,
      boolean manifests) {}

  /**
   * The {@code [apply]} section.
   *
   * @param connections the number of connections to each copy, divided among its apply nodes
   * @param giveUp how long a copy may make no progress before the queues stop keeping frames for it
   * @param retention how long shards keep the row versions that a reader's snapshot may need
   * @param evictAfter how long readers may block a schema change before they are terminated
   * @param compactWithin how long the compaction of a bloated table may block readers and workers
   * @param cutoffCapBytes how much each copy may keep for cut-offs and pins
   */
  public record Apply(
      int connections,
      MaxSkew skew,
      Duration giveUp,
      Duration retention,
      Duration evictAfter,
      Duration compactWithin,
      long cutoffCapBytes) {}

  public List<Copy> copies() {
    return sites.stream().flatMap(site -> site.copies().stream()).toList();
  }

  public Map<String, Integer> shardsBySite() {
    return sites.stream().collect(Collectors.toMap(Site::name, Site::shards));
  }

  /** Every site's heads and copies. */
  public List<DatabaseUri> servers() {
    return sites.stream().flatMap(site -> site.servers().stream()).toList();
  }

  public boolean hasSite(String name) {
    return sites.stream().anyMatch(site -> site.name().equals(name));
  }

  public Optional<Site> siteOf(String copy) {
    return sites.stream()
        .filter(site -> site.copies().stream().map(Copy::name).anyMatch(copy::equals))
        .findAny();
  }

  public boolean hasMember(String name) {
    return members.stream().anyMatch(member -> member.name().equals(name));
  }

  public Site site(String name) {
    return sites.stream()
        .filter(site -> site.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new ConfigException(
                    "there is no site " + name,
                    "The sites are: " + sites.stream().map(Site::name).toList() + ".",
                    "Give --site one of those."));
  }

  /** The site that a command's {@code --site} names, which may be left out if there is only one. */
  public Site namedOrOnlySite(Optional<String> name) {
    if (name.isEmpty() && sites.size() > 1) {
      throw new ConfigException(
          "there are several sites",
          "The sites are: " + sites.stream().map(Site::name).toList() + ".",
          "Give --site one of those.");
    }
    return name.map(this::site).orElse(sites.get(0));
  }

  /** An unknown name is no reason to exit, since nodes do not all learn of a new copy at once. */
  public Copy copy(String name) {
    return copies().stream()
        .filter(copy -> copy.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new ProblemException(
                    "the gate names the unknown copy " + name,
                    "",
                    "Restart this node with the same cluster file as the gate's."));
  }

  /** The first copy of the first site, which identifies the replicator as a whole. */
  public DatabaseUri replica() {
    return copies().get(0).uri();
  }

  /** The fewest buckets that every site can divide equally among its shards. */
  public int shards() {
    return sites.stream().mapToInt(Site::shards).reduce(1, (a, b) -> a / IntMath.gcd(a, b) * b);
  }

  public List<NodeConfig> membersWith(NodeConfig.Role role) {
    return members.stream().filter(member -> member.roles().contains(role)).toList();
  }

  /** The partition of a capture node. Nodes are assigned round-robin, in order of their names. */
  public int partitionOf(NodeConfig capture) {
    return membersWith(NodeConfig.Role.CAPTURE).indexOf(capture) % captures;
  }

  /**
   * The report interval: the least time between two updates of the apply limit, and so between two
   * flushes of frames. Each update costs the gate a message from every apply node and a commit on
   * every copy. The interval grows with their number, so that the gate's load does not.
   */
  public Duration reportInterval() {
    return GATE_TIME_PER_PEER.multipliedBy(
        Math.max(0, copies().size() + membersWith(NodeConfig.Role.APPLY).size() - 2));
  }

  /**
   * Whether one process is the whole cluster, in which case there is no failover to be quick for.
   */
  public boolean isAlone() {
    return members.size() == 1;
  }

  /**
   * Whether an acknowledged frame outlives any bookie's disk, so that it needs no WAL behind it.
   */
  public boolean areFramesRedundant() {
    return queue.replicationFactor() > 1 && existing.isEmpty();
  }

  /** The apply nodes that name this site, and so work for no other. */
  public List<NodeConfig> applyNodesOf(Site site) {
    return membersWith(NodeConfig.Role.APPLY).stream()
        .filter(node -> node.site().equals(Optional.of(site.name())))
        .toList();
  }

  public NodeConfig member(String name) {
    return members.stream()
        .filter(member -> member.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new ConfigException(
                    "the cluster has no node named \"%s\"".formatted(name),
                    "The cluster's nodes are: "
                        + members.stream().map(NodeConfig::name).toList()
                        + ".",
                    "Give --name one of those, and every node the same file."));
  }

  public Config withMembers(List<NodeConfig> others) {
    return with(source, sites, selection, decoding, keepWal, tls, others, topology);
  }

  public Config withSites(List<Site> others) {
    return withDatabases(source, others);
  }

  /** With these layouts, by the sites' names, for the sites whose own is not fixed. */
  public Config withLayoutsFound(Map<String, Layout> found) {
    return found.isEmpty()
        ? this
        : withSites(
            sites.stream()
                .map(
                    site ->
                        Optional.ofNullable(found.get(site.name())).map(site::foundIn).orElse(site))
                .toList());
  }

  /**
   * With the passwords that {@code file} has for the same databases and users, unless overridden.
   */
  public Config withPasswordsFrom(Config file, List<DatabaseUri> overridden) {
    List<DatabaseUri> servers =
        file.sites.stream().flatMap(site -> site.servers().stream()).toList();
    return withDatabases(
        source instanceof DatabaseUri ours && file.source instanceof DatabaseUri its
            ? ours.withPasswordFrom(List.of(its), overridden)
            : source,
        sites.stream()
            .map(site -> site.withUris(uri -> uri.withPasswordFrom(servers, overridden)))
            .toList());
  }

  Config withDatabases(SourceUri otherSource, List<Site> otherSites) {
    return with(otherSource, otherSites, selection, decoding, keepWal, tls, members, topology);
  }

  public Config withSelection(TableSelection other) {
    return with(source, sites, other, decoding, keepWal, tls, members, topology);
  }

  public Config withDecoding(Decoding other) {
    return with(source, sites, selection, other, keepWal, tls, members, topology);
  }

  public Config withKeepWal(KeepWal other) {
    return with(source, sites, selection, decoding, other, tls, members, topology);
  }

  public Config withTls(Optional<Path> folder) {
    return with(source, sites, selection, decoding, keepWal, folder, members, topology);
  }

  Config withTopology(
      Topology other, SourceUri itsSource, List<Site> itsSites, List<NodeConfig> itsMembers) {
    return with(itsSource, itsSites, selection, decoding, keepWal, tls, itsMembers, other);
  }

  private Config with(
      SourceUri source,
      List<Site> sites,
      TableSelection selection,
      Decoding decoding,
      KeepWal keepWal,
      Optional<Path> tls,
      List<NodeConfig> members,
      Topology topology) {
    return new Config(
        source,
        sites,
        channels,
        captures,
        plan,
        selection,
        flushInterval,
        decoders,
        decoding,
        keepWal,
        queue,
        apply,
        tls,
        existing,
        members,
        topology);
  }

  public Accepted accepted() {
    return selection.accepted();
  }

  public Config withAccepted(Accepted other) {
    return withSelection(new TableSelection(selection.include(), selection.exclude(), other));
  }
}
