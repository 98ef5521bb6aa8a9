package tidemark.node.command.switchover;

import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.node.base.task.Scope;
import tidemark.node.command.promote.ProgressListener;
import tidemark.node.command.promote.Promotion;
import tidemark.node.command.promote.PromotionHooks;
import tidemark.node.command.promote.PromotionReport;
import tidemark.node.command.promote.PromotionRequest;

/** A planned promotion on a thread of its own, which goes only as far as it has been told to. */
final class SteppedPromotion implements PromotionHooks {
  /** The {@link PromotionHooks}, in their order. */
  enum Moment {
    START,
    BEFORE_STOP,
    BEFORE_FENCE,
    AFTER_FENCE,
    BEFORE_OPEN,
    AFTER_OPEN,
    END
  }

  private final Scope scope;
  private final PromotionRequest request;
  private final ProgressListener listener;

  private Moment reached = Moment.START;
  private Moment limit = Moment.START;
  private Optional<PromotionReport> report = Optional.empty();
  private Optional<Exception> failure = Optional.empty();

  SteppedPromotion(Scope scope, PromotionRequest request, ProgressListener listener) {
    this.scope = scope;
    this.request = request;
    this.listener = listener;
  }

  /** Lets it go on to this moment, and does not wait. */
  synchronized void allow(Moment moment) {
    if (limit == Moment.START) {
      scope.spawn("promoting", this::promote);
    }
    if (moment.compareTo(limit) > 0) {
      limit = moment;
      notifyAll();
    }
  }

  /** Returns false if it has passed this moment over, as a resumed promotion may. */
  synchronized boolean runTo(Moment moment) throws Exception {
    allow(moment);
    while (reached.compareTo(moment) < 0) {
      if (failure.isPresent()) {
        throw failure.get();
      }
      wait();
    }
    return reached == moment;
  }

  synchronized PromotionReport finish() throws Exception {
    runTo(Moment.END);
    return report.orElseThrow();
  }

  private void promote() throws InterruptedException {
    try {
      PromotionReport made = Promotion.run(request, listener, this);
      synchronized (this) {
        report = Optional.of(made);
        reach(Moment.END);
      }
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      synchronized (this) {
        failure = Optional.of(e);
        notifyAll();
      }
    }
  }

  private synchronized void reach(Moment moment) throws InterruptedException {
    if (moment.compareTo(reached) > 0) {
      reached = moment;
      notifyAll();
    }
    while (moment != Moment.END && moment.compareTo(limit) >= 0) {
      wait();
    }
  }

  @Override
  public void beforeStop() throws InterruptedException {
    reach(Moment.BEFORE_STOP);
  }

  @Override
  public void beforeFence(Lsn last) throws InterruptedException {
    drainedTo = last;
    reach(Moment.BEFORE_FENCE);
  }

  private volatile Lsn drainedTo = Lsn.ZERO;

  /** Known from {@link Moment#BEFORE_FENCE} on. */
  Lsn drainedTo() {
    return drainedTo;
  }

  @Override
  public void afterFence() throws InterruptedException {
    reach(Moment.AFTER_FENCE);
  }

  @Override
  public void beforeOpen(Lsn finalLsn) throws InterruptedException {
    reach(Moment.BEFORE_OPEN);
  }

  @Override
  public void afterOpen() throws InterruptedException {
    reach(Moment.AFTER_OPEN);
  }

  @Override
  public boolean guardsSource() {
    return true;
  }

  @Override
  public boolean tidiesLater() {
    return true;
  }
}
