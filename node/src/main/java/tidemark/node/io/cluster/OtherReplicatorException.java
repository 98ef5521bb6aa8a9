package tidemark.node.io.cluster;

import java.io.IOException;

/** The process at a node's address belongs to another replicator, and has refused the link. */
public final class OtherReplicatorException extends IOException {
  private static final long serialVersionUID = 1;

  OtherReplicatorException(String address) {
    super(address + " belongs to another Tidemark: its configuration names none of our replicas");
  }
}
