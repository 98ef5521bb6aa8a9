package tidemark.node.io.source.physical;

import tidemark.node.base.task.Scope;

/** One scope after another. Their owner keeps only this object, however many there have been. */
final class RenewableConnectionScope implements AutoCloseable {
  private volatile Scope current;
  private volatile boolean closed;

  RenewableConnectionScope(Scope first) {
    current = first;
  }

  Scope current() {
    return current;
  }

  /** Closes the current scope and returns the next, which is closed already if this object is. */
  Scope renew() {
    current.close();
    Scope next = new Scope();
    current = next;
    if (closed) {
      next.close();
    }
    return next;
  }

  @Override
  public void close() {
    closed = true;
    current.close();
  }
}
