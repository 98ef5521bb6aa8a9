package tidemark.node.io.replica.follow;

import java.sql.SQLException;
import java.util.Optional;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.definitions.DefinitionStore;
import tidemark.node.io.definitions.StoredDefinitions;
import tidemark.node.io.replica.ddl.ReaderEviction;
import tidemark.node.io.replica.follow.DefinitionFollower.Publication;

/** How the session that publishes on a single server follows the source's definitions. */
public final class SingleServer implements FollowingServer {
  private final Session publisher;
  private final String lock;
  private final DefinitionFollower follower;

  /** From now on the session can pass a commit with DDL only through {@link #publish}. */
  public SingleServer(Session publisher, ReaderEviction eviction, long queues, int gateTerm)
      throws SQLException {
    this.publisher = publisher;
    lock =
        "SELECT queues = %d AND setup IS NOT NULL AND (SELECT gate_term FROM tidemark.consistent ORDER BY writer DESC LIMIT 1) <= %d FROM tidemark_data.setup FOR NO KEY UPDATE"
            .formatted(queues, gateTerm);
    follower = new DefinitionFollower(this, eviction);
    publisher.execute("SET tidemark.stops_at_ddl = on");
  }

  public DefinitionFollower follower() {
    return follower;
  }

  /** Runs the statement. If it has stopped at DDL, it is run again together with that. */
  public <T> Optional<T> publish(Publication<T> statement) throws SQLException {
    Optional<T> outcome = statement.run();
    return outcome.isPresent() ? outcome : follower.publish(publisher, statement);
  }

  /**
   * Comes before readers are let in, who then find all objects of a server that has been filled.
   */
  public void followFilling() throws SQLException {
    String database = publisher.text("SELECT tidemark.incarnation()");
    String filling =
        database + publisher.text("SELECT concat(id, ' ', attempt) FROM tidemark_data.setup");
    String followed = DefinitionFollower.markOf(publisher);
    if (!filling.equals(followed)) {
      if (!followed.isEmpty() && !followed.startsWith(database)) {
        publisher.call("SELECT tidemark_data.distrust_restored()");
      }
      follower.publish(publisher, Optional::empty);
      DefinitionFollower.mark(publisher, filling);
    }
  }

  @Override
  public String lock() {
    return lock;
  }

  @Override
  public DefinitionStore definitions(Session server) {
    return new StoredDefinitions(server);
  }
}
