package tidemark.lab.rig;

import java.nio.file.Path;
import java.util.List;
import tidemark.core.ProblemException;

/** A server's folder, which can be lost or set back. Its server must be frozen or gone. */
public record Disk(Path folder) {
  /** Keeps an image beside the folder, such as a snapshot of the volume would be. */
  public void keepImage() {
    run("rm -rf \"$0.image\" && cp -a \"$0\" \"$0.image\"");
  }

  public void restoreImage() {
    run("rm -rf \"$0\" && mv \"$0.image\" \"$0\"");
  }

  void copyAsStandby(Path target) {
    run(
        ("cp -a \"$0\" '%1$s' && cd '%1$s' && rm -rf pg_replslot/* postgresql.auto.conf"
                + " && touch standby.signal")
            .formatted(target));
  }

  public void erase() {
    run("rm -rf \"$0\"");
  }

  private void run(String script) {
    String complaint = Host.run(List.of("sh", "-c", script, folder.toString()));
    if (!complaint.isEmpty()) {
      throw new ProblemException("cannot change the folder " + folder, complaint, "");
    }
  }
}
