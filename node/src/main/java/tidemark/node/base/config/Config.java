package tidemark.node.base.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import tidemark.core.ProblemException;
import tidemark.core.gate.MaxSkew;

/**
 * A whole replicator's settings. {@code docs/reference.md} explains each.
 *
 * @param channels empty unless the operator chose; the first start then takes 40
 * @param captures how many share the channels, each with a stream of its own from the source
 * @param plan the channels of some tables, by qualified name
 * @param tick the shortest time between two cuts
 * @param decoders how many sessions of the source may decode a backlog
 * @param tls the folder of certificates, if the links between nodes use TLS
 * @param existing the servers that stand in for the coordination and queue roles, if any
 */
public record Config(
    SourceUri source,
    List<Site> sites,
    OptionalInt channels,
    int captures,
    Map<String, List<Integer>> plan,
    TableSelection selection,
    Duration tick,
    int decoders,
    Queue queue,
    Apply apply,
    Optional<Path> tls,
    Optional<ExternalServices> existing,
    List<NodeConfig> members) {
  public static final int DEFAULT_CHANNELS = 40;

  /** The gate's time for one copy or one apply node in a round, with room. */
  private static final Duration TURN = Duration.ofNanos(300_000);

  /**
   * The {@code [queue]} section.
   *
   * @param capBytes what may wait in all queues, unapplied, before capture is throttled
   * @param rolloverBytes the size at which a channel moves on to a new ledger
   * @param reserveBytes the free space that a queue node leaves on its disk
   */
  public record Queue(
      int copies, long capBytes, long rolloverBytes, long reserveBytes, boolean manifests) {}

  /**
   * The {@code [apply]} section.
   *
   * @param connections how many to a copy, shared among its apply nodes
   * @param giveUp how long a copy may stand still before the queues stop keeping frames for it
   * @param retention how long shards keep the versions that a reader's snapshot may need
   * @param evictAfter how long readers may hold up a schema change before they are ended
   * @param compactWithin how long the compaction of a bloated table may hold up readers and workers
   */
  public record Apply(
      int connections,
      MaxSkew skew,
      Duration giveUp,
      Duration retention,
      Duration evictAfter,
      Duration compactWithin) {}

  public List<Copy> copies() {
    return sites.stream().flatMap(site -> site.copies().stream()).toList();
  }

  public Site site(String name) {
    return sites.stream()
        .filter(site -> site.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new ConfigException(
                    "there is no site " + name,
                    "They are: " + sites.stream().map(Site::name).toList() + ".",
                    "Give --site one of those."));
  }

  /** Not knowing it is no reason to exit: the nodes learn of a new copy one restart at a time. */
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

  /** The first copy of the first site, by which the replicator as a whole is known. */
  public DatabaseUri replica() {
    return copies().get(0).uri();
  }

  public int shards() {
    return sites.stream().mapToInt(Site::shards).max().orElseThrow();
  }

  public List<NodeConfig> membersWith(NodeConfig.Role role) {
    return members.stream().filter(member -> member.roles().contains(role)).toList();
  }

  /** The capture nodes are dealt out to the shares in turn, in the order of their names. */
  public int shareOf(NodeConfig capture) {
    return membersWith(NodeConfig.Role.CAPTURE).indexOf(capture) % captures;
  }

  /**
   * The least time between two clearances, and so between two cuts. Each comes back to the gate as
   * a message from every apply node and a commit on every copy. So the round grows with their
   * number, and the gate's work does not.
   */
  public Duration round() {
    return TURN.multipliedBy(
        Math.max(0, copies().size() + membersWith(NodeConfig.Role.APPLY).size() - 2));
  }

  /** Whether one process is the whole cluster. Then nothing can fail over, so nothing hurries. */
  public boolean isAlone() {
    return members.size() == 1;
  }

  public NodeConfig member(String name) {
    return members.stream()
        .filter(member -> member.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new ConfigException(
                    "the cluster has no node named \"%s\"".formatted(name),
                    "Its nodes are: " + members.stream().map(NodeConfig::name).toList() + ".",
                    "Give --name one of those, and every node the same file."));
  }

  public Config withMembers(List<NodeConfig> others) {
    return new Config(
        source, sites, channels, captures, plan, selection, tick, decoders, queue, apply, tls,
        existing, others);
  }

  public Config withSites(List<Site> others) {
    return new Config(
        source, others, channels, captures, plan, selection, tick, decoders, queue, apply, tls,
        existing, members);
  }

  public Config withSelection(TableSelection other) {
    return new Config(
        source, sites, channels, captures, plan, other, tick, decoders, queue, apply, tls, existing,
        members);
  }

  public Config withTls(Optional<Path> folder) {
    return new Config(
        source, sites, channels, captures, plan, selection, tick, decoders, queue, apply, folder,
        existing, members);
  }
}
