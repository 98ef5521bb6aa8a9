package tidemark.node.base.postgres;

import com.google.common.base.Throwables;
import java.sql.SQLException;
import java.util.List;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;

/** {@link Scope#runAll} for callers that fail only as their database does. */
public final class SqlTasks {
  private SqlTasks() {}

  /** An interrupt, or any other failure of the scope, counts as a lost connection. */
  public static void runAll(Scope scope, String name, int parallelism, List<Task> tasks)
      throws SQLException {
    try {
      scope.runAll(name, parallelism, tasks);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException(name + " was interrupted", "08006", e);
    } catch (Exception e) {
      Throwables.throwIfInstanceOf(e, SQLException.class);
      Throwables.throwIfUnchecked(e);
      throw new SQLException(e.getMessage(), "08006", e);
    }
  }
}
