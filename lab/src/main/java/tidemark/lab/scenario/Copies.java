package tidemark.lab.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.List;
import tidemark.core.log.Lsn;
import tidemark.node.Json;

/** The copies of one shard, as {@code tidemark status --json} describes them. */
record Copies(Run run, int shard) implements Crew {
  @Override
  public List<Machine> machines() {
    return run.stage().site().copiesOf(shard).stream().map(Machine::of).toList();
  }

  @Override
  public boolean isAtWork(Machine copy) {
    return status(copy).path("read").asBoolean();
  }

  /** "Following" alone might be old news, so it must also pass the present end of the log. */
  @Override
  public void awaitReady(Machine copy) {
    Lsn end = run.source().end();
    run.await(
        copy.name() + " to follow beyond " + end,
        () -> {
          JsonNode status = status(copy);
          return status.path("state").asText().equals("following")
              && Lsn.parse(status.path("consistent_lsn").asText("0/0")).covers(end);
        });
  }

  void awaitGivenUp(Machine copy) {
    run.await(
        copy.name() + " to be given up",
        () -> status(copy).path("state").asText().equals("given up"));
  }

  private JsonNode status(Machine copy) {
    String json = run.stage().status().map(Json::write).orElse("{}");
    for (JsonNode each : Json.read(json, JsonNode.class).path("copies")) {
      if (each.path("name").asText().equals(copy.name())) {
        return each;
      }
    }
    return MissingNode.getInstance();
  }
}
