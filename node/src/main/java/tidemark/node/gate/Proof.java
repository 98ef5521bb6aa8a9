package tidemark.node.gate;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tidemark.core.log.Moment;
import tidemark.node.cluster.Leadership;
import tidemark.node.cluster.Post;
import tidemark.node.config.Member;
import tidemark.node.config.Site;
import tidemark.node.task.Retry;
import tidemark.node.task.Scope;

/**
 * Rule 7: finds a gate that a server must reach before it may answer readers.
 *
 * <p>All that was ever published lies at or below the true gate. But the marks that we have may be
 * from a capture that has been replaced, and so be too low. ZooKeeper says which attempts are the
 * latest, and only a gate made of their marks counts.
 */
public final class Proof {
  private final Intake intake;
  private volatile Optional<List<Long>> epochs = Optional.empty();

  /** ZooKeeper is asked on a thread of its own, so that publishing never waits for it. */
  public Proof(Scope scope, Intake intake, Leadership leadership) {
    this.intake = intake;
    scope.keep(
        new Retry("confirming the gate"),
        unused -> {
          List<Post> captures =
              IntStream.range(0, intake.captures())
                  .mapToObj(share -> new Post(Member.Role.CAPTURE, share))
                  .toList();
          epochs = Optional.of(leadership.latestEpochs(captures));
        });
  }

  public Optional<Moment> gate() {
    return epochs.flatMap(intake::gateAsOf);
  }

  /** The same for one site. One that waits for closed tables has published nothing beyond them. */
  public Optional<Moment> gateOf(Site site) {
    return gate().map(gate -> intake.heldAt(site).map(gate::min).orElse(gate));
  }
}
