package tidemark.node.embedded;

import java.io.IOException;
import java.nio.file.Path;
import tidemark.node.base.task.Scope;

/** What is known of a server's disk, for one run of that server. */
public interface DiskProof {
  /** For a server that has only its peers to go by. */
  DiskProof NONE =
      new DiskProof() {
        @Override
        public boolean isCurrent() {
          return false;
        }

        @Override
        public void caughtUp() {}
      };

  /** Begins a proof for the files in a folder, before the server opens them. */
  @FunctionalInterface
  interface Starter {
    DiskProof start(Scope run, Path folder) throws IOException;
  }

  /** Whether the disk is known, by now, to be as the server's last run left it. */
  boolean isCurrent();

  /** The server has all that it ever acknowledged, whatever its disk had. */
  void caughtUp();
}
