package tidemark.core.simulation;

/** A {@code NodeLink} between one term of the gate and a capture or an apply node. */
final class GateLink {
  private static final int REPEAT_MILLIS = 100;
  private static final int SILENCE_MILLIS = 1500;

  /** One end. It sends the current state when that changes and regularly besides. */
  static final class End extends Node {
    private Network.Stream out;
    private End other;
    private Runnable sender = () -> {};
    private Runnable onClose = () -> {};
    private long heardAt;
    private boolean due;

    private End(Node owner) {
      super(owner);
      heardAt = world.now();
    }

    /** {@code sender} calls {@link #send}. */
    void open(Runnable sender, Runnable onClose) {
      this.sender = sender;
      this.onClose = onClose;
      changed();
      every(REPEAT_MILLIS, this::repeat);
    }

    void changed() {
      if (!due) {
        due = true;
        after(
            world.between(0, 3),
            () -> {
              due = false;
              sender.run();
            });
      }
    }

    /** The message runs at the other end. If that has closed, a reset comes back. */
    void send(Runnable message) {
      out.send(
          () -> {
            if (!other.isAlive()) {
              other.out.send(() -> run(this::close));
            }
            other.run(
                () -> {
                  other.heardAt = world.now();
                  message.run();
                });
          });
    }

    void close() {
      kill();
      onClose.run();
    }

    private void repeat() {
      if (world.now() - heardAt > SILENCE_MILLIS) {
        close();
      } else {
        sender.run();
      }
    }
  }

  final GateNode gate;
  final End atGate;
  final End atClient;

  GateLink(GateNode gate, Node client) {
    this.gate = gate;
    atGate = new End(gate);
    atClient = new End(client);
    atGate.other = atClient;
    atClient.other = atGate;
    atGate.out = gate.cluster.network().new Stream(gate.host, client.host);
    atClient.out = gate.cluster.network().new Stream(client.host, gate.host);
  }
}
