package tidemark.node.bootstrap.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.log.QueuesId;
import tidemark.core.schema.Catalog;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.definitions.RoleSet;

/** For which queues the roles on record hold. */
@Timeout(120)
class StoredRolesTest {
  private static final long FIRST = 7;

  @Test
  void theRolesOutlastReplansButNotLostQueues(@TempDir Path folder) throws Exception {
    try (Scope scope = new Scope()) {
      ZooKeeperSession zooKeeper = SetupFixture.zooKeeper(scope, folder);
      zooKeeper.write(Znodes.ROLES, new RoleSet(FIRST, 5, "[]"));

      long queues = FIRST;
      for (long replans = 1; replans <= 2; replans++) {
        Setup.Predecessor ended = new Setup.Predecessor(queues, 0, null);
        queues = QueuesId.successor(queues, replans << 40);
        assertThat(
                new StoredRoles(zooKeeper, SetupFixture.setup(Catalog.EMPTY, queues, ended))
                    .latest())
            .as("after %d replans", replans)
            .isEqualTo(new RoleSet(queues, 5, "[]"));
      }

      Setup rebuilt = SetupFixture.setup(Catalog.EMPTY, FIRST + 1, null);
      assertThat(new StoredRoles(zooKeeper, rebuilt).latest()).isEqualTo(RoleSet.NONE);
    }
  }
}
