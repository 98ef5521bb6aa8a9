package tidemark.it.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import tidemark.it.fixture.Replication;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.LocalCluster;
import tidemark.node.Json;
import tidemark.node.status.Status;

/** Asks a replicator's status page over HTTP. */
final class StatusPage {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  static final String[] TABLE = {
    "CREATE TABLE holds (id int PRIMARY KEY, v int)",
    "INSERT INTO holds SELECT generate_series(1, 100), 0"
  };
  static final String STATE = "SELECT state FROM tidemark.status";

  private StatusPage() {}

  static URI awaitAllWell(Replication replication) {
    replication.catchUp();
    URI page = replication.cluster().page("run");
    eventually(
        () -> {
          assertThat(status(page).waitingFor()).isNull();
          assertThat(status(page).source().retainedBytes()).isNotNull();
          assertThat(get(page, "readyz").statusCode()).isEqualTo(200);
          assertThat(replication.replica().value(STATE)).isEqualTo("following");
        });
    return page;
  }

  static Status awaitWait(URI page, Status.Cause cause, String words) {
    Status[] last = new Status[1];
    eventually(
        () -> {
          last[0] = status(page);
          assertThat(last[0].summary()).contains(words);
          assertThat(last[0].waitingFor().cause()).isEqualTo(cause);
        });
    return last[0];
  }

  /** Starts {@code tidemark status --listen}, which ends with the cluster. */
  static URI serve(LocalCluster cluster) {
    ChildProcess server = cluster.command("status", "--listen=127.0.0.1:0");
    eventually(() -> assertThat(server.log()).contains("Ctrl-C"));
    return URI.create(server.log().replaceAll("(?s).*(http://\\S+).*", "$1"));
  }

  static void signal(String signal, String pid) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "kill " + signal + " " + pid).start().waitFor())
        .isZero();
  }

  static Status status(URI page) throws Exception {
    return Json.read(get(page, "status").body(), Status.class);
  }

  static HttpResponse<String> get(URI page, String path) throws Exception {
    return send(HttpRequest.newBuilder(page.resolve(path)));
  }

  static HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
