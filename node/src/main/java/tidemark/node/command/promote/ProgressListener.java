package tidemark.node.command.promote;

/** Receives a promotion's progress, from several threads. */
@FunctionalInterface
public interface ProgressListener {
  /** Something that the operator wants to know. */
  void say(String news);

  /** Something that is about to be done, in a transaction of its own. There are many. */
  default void begin(String step) {}
}
