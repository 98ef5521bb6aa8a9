package tidemark.node.role.gate.term;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.controller.Action;
import tidemark.core.controller.ClusterSnapshot;
import tidemark.core.controller.ClusterSpec;
import tidemark.core.controller.Controller;
import tidemark.core.controller.CopyAction;
import tidemark.core.controller.Event;
import tidemark.core.controller.HeadAction;
import tidemark.core.controller.MaintainSpareHead;
import tidemark.core.controller.ProbeCopy;
import tidemark.core.controller.RebuildAction;
import tidemark.core.gate.CommitAges;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Signal;
import tidemark.node.io.cluster.Leadership;

/**
 * Lets many threads use the {@link Controller}, and delivers its actions to the threads that carry
 * them out.
 *
 * <p>An event is handled on the thread that posts it, under a lock. A thread of the controller's
 * own would add a wake-up to each of the hops between a commit and its publication.
 */
public final class ControllerDriver {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerDriver.class);

  /** The thread that takes the actions of one type for one copy, site or head. */
  private record Address(Class<?> type, String name) {}

  private final Scope term;
  private final ClusterSpec spec;
  private final Controller controller;
  private final CommitAges ages;

  /** The controller gives each thread one action at a time, so these stay short. */
  private final Map<Address, BlockingQueue<Action>> mailboxes = new ConcurrentHashMap<>();

  private final Set<Signal> applyLinks = new CopyOnWriteArraySet<>();
  private final Set<Signal> captureLinks = new CopyOnWriteArraySet<>();
  private final AtomicLong lastLink = new AtomicLong();

  public ControllerDriver(Scope term, ClusterSpec spec, Leadership leadership) {
    this.term = term;
    this.spec = spec;
    controller = new Controller(spec, leadership.predecessorsAssuredNanos(), System.nanoTime());
    ages = new CommitAges(spec.sites().stream().map(ClusterSpec.Site::name).toList());
  }

  public ClusterSpec spec() {
    return spec;
  }

  /** A broken invariant ends the term. The next one starts from what is durable. */
  public void post(Event event) {
    List<Action> actions;
    synchronized (controller) {
      if (term.hasEnded()) {
        return;
      }
      try {
        actions = controller.handle(event, System.nanoTime());
        timeCommits(event);
      } catch (RuntimeException e) {
        term.fail(e);
        return;
      }
    }
    actions.forEach(this::deliver);
  }

  private void timeCommits(Event event) {
    long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    if (event instanceof Event.WatermarksReported report) {
      ages.captured(report.read(), nowMicros);
    }
    ages.advanced(controller.gate().lsn(), controller::consistentLsn, nowMicros);
  }

  /** How old commits have been at each stage, since this term began. */
  public List<CommitAges.Stage> commitAges() {
    return ask(unused -> ages.stages());
  }

  /** The question must not block, and its answer must not change afterwards. */
  public <T> T ask(Function<Controller, T> question) {
    synchronized (controller) {
      return question.apply(controller);
    }
  }

  public ClusterSnapshot snapshot() {
    return ask(state -> state.snapshot(System.nanoTime()));
  }

  /**
   * Waits for the next action of a type.
   *
   * @param name of the copy or site that it concerns, a {@link #headName}, or empty
   */
  public <T extends Action> T take(Class<T> type, String name) throws InterruptedException {
    return type.cast(mailbox(type, name).take());
  }

  public static String headName(String site, int head) {
    return head + " of " + site;
  }

  long newLink() {
    return lastLink.incrementAndGet();
  }

  /** A signal that is raised whenever the apply limits change, until the scope ends. */
  Signal watchApplyLimits(Scope scope) {
    return subscribe(applyLinks, scope);
  }

  Signal watchRetention(Scope scope) {
    return subscribe(captureLinks, scope);
  }

  private static Signal subscribe(Set<Signal> signals, Scope scope) {
    Signal signal = new Signal();
    signals.add(signal);
    scope.own(() -> signals.remove(signal));
    return signal;
  }

  private void deliver(Action action) {
    if (action instanceof Action.SendApplyLimits) {
      applyLinks.forEach(Signal::raise);
    } else if (action instanceof Action.SendRetention) {
      captureLinks.forEach(Signal::raise);
    } else if (action instanceof CopyAction forCopy) {
      mailbox(CopyAction.class, forCopy.copy()).add(action);
    } else if (action instanceof HeadAction forHead) {
      mailbox(HeadAction.class, forHead.site()).add(action);
    } else if (action instanceof ProbeCopy probe) {
      mailbox(ProbeCopy.class, probe.copy()).add(action);
    } else if (action instanceof MaintainSpareHead spare) {
      mailbox(MaintainSpareHead.class, headName(spare.site(), spare.head())).add(action);
    } else if (action instanceof RebuildAction rebuild) {
      mailbox(RebuildAction.class, rebuild.copy()).add(action);
    } else if (action instanceof Action.PauseOutcome) {
      mailbox(Action.PauseOutcome.class, "").add(action);
    } else if (action instanceof Action.Log log) {
      LOG.info("{}", log.message());
    } else {
      mailbox(action.getClass(), "").add(action);
    }
  }

  private BlockingQueue<Action> mailbox(Class<?> type, String name) {
    return mailboxes.computeIfAbsent(
        new Address(type, name), unused -> new LinkedBlockingQueue<>());
  }
}
