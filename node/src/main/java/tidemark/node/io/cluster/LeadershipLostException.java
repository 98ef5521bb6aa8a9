package tidemark.node.io.cluster;

import java.io.IOException;

/** Another node, or a later attempt on this one, has taken the role over. */
public final class LeadershipLostException extends IOException {
  public LeadershipLostException(String role) {
    super("no longer the leader for " + role);
  }
}
