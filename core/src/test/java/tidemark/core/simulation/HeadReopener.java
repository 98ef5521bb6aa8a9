package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.controller.CatalogVersion;
import tidemark.core.controller.HeadReopening;
import tidemark.core.controller.ShardViews;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.PublishProposal;

/**
 * In an apply node: carries out {@link HeadReopening}, as the product's class of this name does.
 */
final class HeadReopener {
  private static final int POLL_MILLIS = 500;
  private static final int TIMEOUT_MILLIS = 5000;
  private static final int COPY_TIMEOUT_MILLIS = 2000;

  private record Unattended(TimedLsn consistent, long epoch, long gateToken) {}

  private final ApplyNode node;
  private final Site site;
  private final HeadServer head;
  private Connection session;

  HeadReopener(ApplyNode node, Site site) {
    this.node = node;
    this.site = site;
    head = site.heads.get(0);
  }

  void start() {
    session = new Connection(node, head, TIMEOUT_MILLIS, () -> node.after(1000, this::start));
    poll();
  }

  private void poll() {
    session.call(
        () ->
            Optional.of(new Unattended(head.consistent(), head.epoch(), head.gateToken()))
                .filter(unused -> head.isUnattended() && head.belongsTo(node.queues)),
        found -> found.ifPresentOrElse(this::askCopies, this::pollLater));
  }

  private void pollLater() {
    session.after(POLL_MILLIS, this::poll);
  }

  private void askCopies(Unattended found) {
    List<HeadReopening.Copy> answers = new ArrayList<>();
    int[] left = {site.copies.size()};
    Runnable ended =
        () -> {
          if (--left[0] == 0) {
            HeadReopening.plan(site.spec(), found.consistent(), found.epoch(), answers)
                .ifPresentOrElse(plan -> takeEpoch(found.gateToken(), plan), this::pollLater);
          }
        };
    for (CopyServer copy : site.copies) {
      new Connection(session, copy, COPY_TIMEOUT_MILLIS, ended)
          .call(
              () -> answerOf(copy),
              answer -> {
                answers.add(answer);
                ended.run();
              });
    }
  }

  private HeadReopening.Copy answerOf(CopyServer copy) {
    TimedLsn consistent = copy.publish(PublishProposal.NONE, CopyServer.NO_TERM);
    CatalogVersion catalog = copy.stage().catalogAt(consistent.lsn());
    return new HeadReopening.Copy(
        site.spec().copies().get(site.copies.indexOf(copy)),
        consistent,
        copy.isMarkedCurrent() || node.cluster.sabotage() == Sabotage.ANY_COPY_VOUCHES,
        copy.fence(),
        copy.floor(),
        catalog,
        new ShardViews("", catalog.viewsFingerprint()),
        false,
        copy.unwaited());
  }

  private void takeEpoch(long token, HeadReopening.Plan plan) {
    session.execute(() -> head.takeEpoch(token, plan.epoch()), () -> reopen(token, plan, 0));
  }

  /** One statement for each step, so that a gate can come between any two. */
  private void reopen(long token, HeadReopening.Plan plan, int step) {
    Runnable next = () -> reopen(token, plan, step + 1);
    int reads = plan.read().size();
    if (step < reads) {
      CopyServer copy = node.cluster.copy(plan.read().get(step).spec().name());
      session.execute(() -> head.readFrom(token, copy), next);
    } else if (step == reads) {
      session.execute(() -> plan.publish().ifPresent(it -> head.follow(it.catalog())), next);
    } else if (step == reads + 1) {
      session.execute(
          () -> plan.publish().ifPresent(it -> head.publish(token, it.consistent())), next);
    } else {
      node.world.reach(Rare.HEAD_REOPENED_WITHOUT_GATE);
      node.world.trace(() -> node.host + " reopens " + head);
      session.execute(() -> head.serve(token, Long.MAX_VALUE), this::pollLater);
    }
  }
}
