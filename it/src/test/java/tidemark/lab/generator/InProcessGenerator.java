package tidemark.lab.generator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import tidemark.lab.workload.Workload;

/** A generator within the test's own process. */
record InProcessGenerator(GeneratorServer server, GeneratorSource source) implements AutoCloseable {
  static InProcessGenerator start(Path folder, Workload workload) {
    GeneratorServer.prepare(folder, workload);
    GeneratorServer server =
        GeneratorServer.start(folder, LoadControl.address("generator://127.0.0.1:0"));
    return new InProcessGenerator(server, GeneratorSource.connect(server.uri()));
  }

  String uri() {
    return server.uri();
  }

  /** Commits more transactions, and reads the log from its start. */
  List<Client.Committed> commit(long transactions) throws IOException {
    long end = source.buildBacklog(transactions).bits();
    try (Client client = Client.stream(uri(), WorkloadLayout.FIRST_LSN)) {
      return client.readThrough(end);
    }
  }

  @Override
  public void close() {
    source.close();
    server.close();
  }
}
