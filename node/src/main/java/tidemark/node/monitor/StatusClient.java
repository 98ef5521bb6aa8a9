package tidemark.node.monitor;

import java.io.IOException;
import java.util.Optional;
import tidemark.node.Json;
import tidemark.node.cluster.Link;
import tidemark.node.cluster.Message;
import tidemark.node.config.Config;
import tidemark.node.config.Member;
import tidemark.node.task.Scope;

/** Asks for the status. */
public final class StatusClient {
  private StatusClient() {}

  public static Optional<Status> ask(Config config) throws InterruptedException {
    return askGates(config).map(Report::status);
  }

  /** Fails unless this node leads the gate. */
  public static Report ask(Config config, Member gate) throws IOException {
    try (Scope scope = new Scope()) {
      Link link = Link.connect(scope, config, gate);
      link.send(new Message.StatusRequest());
      return Json.read(link.receive(Message.StatusAnswer.class).json(), Report.class);
    }
  }

  /** Always something true: if no gate answers, the databases are asked. */
  public static Report report(Config config) throws InterruptedException {
    Optional<Report> answer = askGates(config);
    return answer.isPresent() ? answer.get() : Report.of(LastWord.of(config));
  }

  private static Optional<Report> askGates(Config config) throws InterruptedException {
    return Gates.askLeader(config, gate -> ask(config, gate));
  }
}
