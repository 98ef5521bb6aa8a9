package tidemark.node.base.task;

/** Work that blocks, and ends when its thread is interrupted or its connections are closed. */
@FunctionalInterface
public interface Task {
  void run() throws Exception;
}
