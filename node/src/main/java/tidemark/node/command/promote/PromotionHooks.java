package tidemark.node.command.promote;

import tidemark.core.log.Lsn;

/**
 * The moments at which the caller of a promotion acts, in their order. A resumed promotion calls
 * those from {@link #afterFence} on again, so they have to be idempotent.
 */
public interface PromotionHooks {
  PromotionHooks NONE = new PromotionHooks() {};

  /** Nothing has been changed, and the operator may have to agree to this sentence. */
  default void confirm(String consequence) throws Exception {}

  /** All checks of a planned promotion have passed, and the source still takes writes. */
  default void beforeStop() throws Exception {}

  /**
   * The site has been drained up to this LSN, which is zero without queues. A failure opens a
   * stopped source again.
   */
  default void beforeFence(Lsn last) throws Exception {}

  /** There is no way back. */
  default void afterFence() throws Exception {}

  /**
   * The tables have their names and keys, and none takes writes until this has returned. It is not
   * called once one may have.
   */
  default void beforeOpen(Lsn finalLsn) throws Exception {}

  /** Every table takes writes, unless a step of its own was put off. */
  default void afterOpen() throws Exception {}

  /**
   * Whether the caller keeps writers from the source after the fence, in its own way. A resumed
   * promotion then does not ask whether the source has stayed closed.
   */
  default boolean guardsSource() {
    return false;
  }

  /** Whether the promotion leaves the removal of Tidemark's tables to {@link Promotion#tidy}. */
  default boolean tidiesLater() {
    return false;
  }
}
