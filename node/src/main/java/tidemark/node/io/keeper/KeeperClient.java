package tidemark.node.io.keeper;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.keeper.KeeperQuorum;
import tidemark.core.keeper.TailPlan;
import tidemark.core.log.Lsn;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.NodeLink;
import tidemark.node.io.source.physical.WalPieces;

/** Asks the keepers, fences them, and reads what the fenced ones have. */
public record KeeperClient(Config config) {
  private static final Logger LOG = LoggerFactory.getLogger(KeeperClient.class);

  /** A keeper's disk may be slow, and the reader may have paused. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(15);

  /** Once enough have answered, a keeper that is frozen or cut off costs only this long. */
  private static final Duration GRACE = Duration.ofMillis(300);

  private static final Duration COMPARING = Duration.ofSeconds(2);
  private static final long POLL_MILLIS = 50;

  /** The answers that come in time. */
  public List<KeeperAnswer> answers() throws InterruptedException {
    return askAll(new Message.KeeperRequest(false), Duration.ofSeconds(2), some -> false);
  }

  public KeeperQuorum ask(Predicate<KeeperQuorum> isEnough) throws InterruptedException {
    return quorum(askAll(new Message.KeeperRequest(false), Duration.ofSeconds(5), isEnough));
  }

  /** The same, once each has ceased to confirm for good. */
  public KeeperQuorum fence(Predicate<KeeperQuorum> isEnough) throws InterruptedException {
    return quorum(askAll(new Message.KeeperRequest(true), READ_TIMEOUT, isEnough));
  }

  /**
   * Throws unless capture may go on with a new run of the source: see {@link KeeperQuorum#against}.
   * The keepers connect to it at about the same time, so this waits a little.
   */
  public void requireFollowed(String run, Lsn queued) throws InterruptedException {
    for (long began = System.nanoTime(); config.keepWal().isOn(); Thread.sleep(POLL_MILLIS)) {
      KeeperQuorum quorum = ask(some -> some.against(run, queued).isEmpty());
      Optional<Problem> reason = quorum.against(run, queued);
      if (reason.isEmpty()) {
        if (quorum.tooFew().isPresent()) {
          LOG.warn(
              "the source was started at {}, and most keepers may have a new or old disk. If it was restored, they cannot know what it has lost",
              run);
        }
        return;
      } else if (System.nanoTime() - began > COMPARING.toNanos()) {
        throw new ProblemException(List.of(reason.get()));
      }
    }
  }

  public KeeperQuorum quorum(List<KeeperAnswer> answers) {
    return new KeeperQuorum(
        KeeperNames.all(config), answers.stream().map(KeeperAnswer::report).toList());
  }

  private List<KeeperAnswer> askAll(
      Message request, Duration timeout, Predicate<KeeperQuorum> isEnough)
      throws InterruptedException {
    List<NodeConfig> nodes = KeeperNames.nodes(config);
    BlockingQueue<Optional<KeeperAnswer>> outcomes = new LinkedBlockingQueue<>();
    List<KeeperAnswer> answers = new ArrayList<>();
    try (Scope scope = new Scope()) {
      for (NodeConfig node : nodes) {
        scope.spawn(
            "asking a keeper", () -> outcomes.add(tryAsking(scope, node, request, timeout)));
      }
      for (int left = nodes.size(); left > 0; left--) {
        Duration patience = isEnough.test(quorum(answers)) ? GRACE : timeout.multipliedBy(2);
        Optional<KeeperAnswer> next = outcomes.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
        if (next == null) {
          break;
        }
        next.ifPresent(answers::add);
      }
    }
    answers.sort(Comparator.comparing(answer -> answer.report().name()));
    return answers;
  }

  private Optional<KeeperAnswer> tryAsking(
      Scope scope, NodeConfig node, Message request, Duration timeout) {
    try {
      return Optional.of(ask(scope, node, request, timeout));
    } catch (IOException | RuntimeException e) {
      LOG.debug("the keeper of {} does not answer", node.name(), e);
      return Optional.empty();
    }
  }

  private KeeperAnswer ask(Scope scope, NodeConfig node, Message request, Duration timeout)
      throws IOException {
    NodeLink link = NodeLink.connect(scope, config, node);
    link.send(request);
    link.expectWithin(timeout);
    KeeperAnswer answer =
        Json.read(link.receive(Message.KeeperAnswer.class).json(), KeeperAnswer.class);
    if (!answer.report().name().equals(KeeperNames.of(config, node.name()))) {
      throw new IOException("another keeper answers for node " + node.name());
    }
    return answer;
  }

  public KeptCatalogs catalogs(Scope scope, TailPlan plan) throws IOException {
    Message request = new Message.KeptCatalogsRequest(plan.reading().at());
    return KeptCatalogs.decode(whole(open(scope, plan.keeper(), request)));
  }

  public boolean agreeOn(KeeperQuorum.Overlap overlap) throws IOException {
    Message request = new Message.KeptWalRequest(overlap.from(), overlap.to());
    try (Scope scope = new Scope()) {
      return Arrays.equals(
          whole(open(scope, overlap.shorter(), request)),
          whole(open(scope, overlap.longer(), request)));
    }
  }

  private static byte[] whole(NodeLink link) throws IOException {
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    for (byte[] piece = next(link); piece.length > 0; piece = next(link)) {
      whole.write(piece);
    }
    return whole.toByteArray();
  }

  /** Gives the plan's WAL piece by piece, and then an empty one. */
  public WalPieces wal(Scope scope, TailPlan plan) {
    Iterator<TailPlan.Stretch> stretches = plan.stretches().iterator();
    return new WalPieces() {
      private Optional<NodeLink> link = Optional.empty();

      @Override
      public byte[] next() throws IOException {
        byte[] piece = link.isPresent() ? KeeperClient.next(link.get()) : new byte[0];
        if (piece.length > 0 || !stretches.hasNext()) {
          return piece;
        }
        TailPlan.Stretch stretch = stretches.next();
        Message request = new Message.KeptWalRequest(stretch.from(), stretch.to());
        link = Optional.of(open(scope, stretch.keeper(), request));
        return next();
      }
    };
  }

  private NodeLink open(Scope scope, String keeper, Message request) throws IOException {
    NodeConfig node = KeeperNames.nodes(config).get(KeeperNames.all(config).indexOf(keeper));
    NodeLink link = NodeLink.connect(scope, config, node);
    link.send(request);
    link.expectWithin(READ_TIMEOUT);
    return link;
  }

  private static byte[] next(NodeLink link) throws IOException {
    return link.receive(Message.KeptBytes.class).bytes();
  }
}
