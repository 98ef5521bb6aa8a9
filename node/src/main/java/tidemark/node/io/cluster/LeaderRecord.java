package tidemark.node.io.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;
import tidemark.core.election.LeaderObservation;
import tidemark.core.election.Term;

/**
 * ZooKeeper's record of who leads in one election. It is not tied to a ZooKeeper session, so it
 * survives any outage of ZooKeeper itself.
 */
final class LeaderRecord {
  private final CuratorFramework client;
  private final ElectionId electionId;
  private final String holderPath;
  private final String beatPath;

  LeaderRecord(CuratorFramework client, ElectionId electionId) {
    this.client = client;
    this.electionId = electionId;
    holderPath = ZooKeeperSession.ROOT + Znodes.LEADERS + electionId;
    beatPath = holderPath + "/beat";
  }

  LeaderObservation read() throws Exception {
    client.sync().forPath(holderPath);
    Stat beat = client.checkExists().forPath(beatPath);
    if (beat == null) {
      try {
        client.create().creatingParentsIfNeeded().forPath(beatPath, new byte[0]);
      } catch (KeeperException.NodeExistsException e) {
        // Someone else was quicker.
      }
      return read();
    }
    Stat holder = new Stat();
    byte[] node = client.getData().storingStatIn(holder).forPath(holderPath);
    List<String> names = List.of((node == null ? "" : new String(node, UTF_8)).split("\n", -1));
    return new LeaderObservation(
        new Term(names.get(0), holder.getVersion()),
        beat.getVersion(),
        names.subList(1, names.size()));
  }

  /** Begins a new term, unless anything has changed since it was seen. */
  Optional<Term> take(LeaderObservation seen, String node, List<String> candidates)
      throws Exception {
    String names = Stream.concat(Stream.of(node), candidates.stream()).collect(joining("\n"));
    try {
      client
          .transaction()
          .forOperations(
              client.transactionOp().check().withVersion(seen.heartbeats()).forPath(beatPath),
              client
                  .transactionOp()
                  .setData()
                  .withVersion(seen.term().number())
                  .forPath(holderPath, names.getBytes(UTF_8)));
      return Optional.of(new Term(node, seen.term().number() + 1));
    } catch (KeeperException.BadVersionException e) {
      return Optional.empty();
    }
  }

  void beat(Term term) throws Exception {
    during(term, client.transactionOp().setData().forPath(beatPath, new byte[0]));
  }

  /** Makes the write only if the term still lasts. */
  void during(Term term, CuratorOp write) throws Exception {
    try {
      client
          .transaction()
          .forOperations(
              client.transactionOp().check().withVersion(term.number()).forPath(holderPath), write);
    } catch (KeeperException.BadVersionException | KeeperException.NoNodeException e) {
      confirm(term);
      throw e;
    }
  }

  /**
   * A transaction and not a read: a ZooKeeper leader that was paused together with this node would
   * answer a read with the old term, even after a {@code sync}.
   */
  void confirm(Term term) throws Exception {
    try {
      client
          .transaction()
          .forOperations(
              client.transactionOp().check().withVersion(term.number()).forPath(holderPath));
    } catch (KeeperException.BadVersionException | KeeperException.NoNodeException e) {
      throw new LeadershipLostException(electionId.toString());
    }
  }

  /**
   * Gives up the lead, so that a successor need not wait for a timeout. This does not wait for
   * ZooKeeper, which may be stopping too.
   */
  void vacate(Term term) throws Exception {
    client.setData().withVersion(term.number()).inBackground().forPath(holderPath, new byte[0]);
  }
}
