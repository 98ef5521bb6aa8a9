package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.controller.ClusterSpec;
import tidemark.core.log.Lsn;
import tidemark.core.routing.Shard;

/** The servers of one site, and what a reader would get from them. */
final class Site {
  /**
   * What one server that readers connect to would answer now.
   *
   * @param copies those whose rows the reader can get
   */
  record Answer(Server server, Lsn lsn, List<CopyServer> copies) {}

  final String name;
  final int number;
  final List<CopyServer> copies = new ArrayList<>();
  final List<HeadServer> heads = new ArrayList<>();
  private final Scenario.SiteLayout layout;

  /** Where the WAL ended when the site was set to wait for closed tables; empty if it does not. */
  private Optional<Lsn> waitsSince;

  private Optional<Lsn> waitedUntil = Optional.empty();

  Site(Cluster cluster, int number, Scenario.SiteLayout layout) {
    this.number = number;
    this.layout = layout;
    waitsSince = Optional.of(Lsn.ZERO).filter(unused -> layout.waitsForClosedTables());
    name = "site" + number;
    for (int shard = 0; shard < layout.shards(); shard++) {
      for (int copy = 0; copy < layout.copies(); copy++) {
        Host host =
            cluster.network().add("%s-shard%d%c".formatted(name, shard, 'a' + copy), number);
        copies.add(new CopyServer(cluster, host, this, new Shard(shard, layout.shards())));
      }
    }
    for (int head = 0; head < layout.heads(); head++) {
      heads.add(
          new HeadServer(cluster, cluster.network().add(name + "-head" + head, number), this));
    }
  }

  int shards() {
    return layout.shards();
  }

  List<CopyServer> copiesOf(int shard) {
    return copies.subList(shard * layout.copies(), (shard + 1) * layout.copies());
  }

  List<Server> servers() {
    List<Server> servers = new ArrayList<>(copies);
    servers.addAll(heads);
    return servers;
  }

  /** The first server that readers connect to. */
  Server readerEndpoint() {
    return isOneServer() ? copies.get(0) : heads.get(0);
  }

  boolean hasRealTables() {
    return layout.hasRealTables();
  }

  boolean isOneServer() {
    return layout.heads() == 0;
  }

  boolean waitsForClosedTables() {
    return waitsSince.isPresent();
  }

  /** Whether it may publish this LSN only if no table is closed there. */
  boolean waitsAt(Lsn lsn) {
    return waitsSince.filter(since -> !since.covers(lsn)).isPresent();
  }

  /** As the source's note of that, which no disk of the replicator's takes back. */
  void noteEndOfWaiting(Lsn endOfWal) {
    waitedUntil = Optional.of(endOfWal);
  }

  boolean hasCeasedToWaitSince(Lsn since) {
    return waitedUntil.filter(until -> until.covers(since)).isPresent();
  }

  void switchWaiting(Lsn now) {
    waitsSince = waitsSince.isPresent() ? Optional.empty() : Optional.of(now);
  }

  /** Whether its only server shows readers an LSN only when that is revealed. */
  boolean withholds() {
    return waitsForClosedTables() && isOneServer();
  }

  /**
   * The invariants assume a reader that is everywhere and always. It even reaches a frozen or
   * cut-off server, since nothing in the protocol may depend on its not doing so.
   */
  List<Answer> answers() {
    List<Answer> answers = new ArrayList<>();
    CopyServer only = copies.get(0);
    if (heads.isEmpty() && only.isUp() && only.isBuilt() && only.isMarkedCurrent()) {
      answers.add(new Answer(only, only.consistent().lsn(), copies));
    }
    for (HeadServer head : heads) {
      List<CopyServer> answering = head.answeringCopies();
      if (!answering.isEmpty()) {
        answers.add(new Answer(head, head.consistent().lsn(), answering));
      }
    }
    return answers;
  }

  /** Whether some server answers for all shards. */
  boolean isOpen() {
    return answers().stream().anyMatch(answer -> answer.copies().size() == shards());
  }

  long revision() {
    long sum = 0;
    for (CopyServer copy : copies) {
      sum += copy.revision() + (copy.isUp() ? 1L << 32 : 0);
    }
    for (HeadServer head : heads) {
      sum += head.revision();
    }
    return sum;
  }

  ClusterSpec.Site spec() {
    return new ClusterSpec.Site(
        name,
        heads.size(),
        copies.stream()
            .map(copy -> new ClusterSpec.Copy(copy.host.name(), copy.shard, copy.host.name()))
            .toList(),
        waitsForClosedTables(),
        hasRealTables());
  }

  @Override
  public String toString() {
    return name;
  }
}
