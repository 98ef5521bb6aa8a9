package tidemark.core.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StandInTypesTest {
  private static final int CITEXT = 20_000;
  private static final int LOGIN = 20_001;
  private static final int STATE = 20_002;
  private static final int NOTE = 20_003;
  private static final int UNKNOWN = 20_004;

  private static final List<UserType> TYPES =
      List.of(
          new UserType(
              CITEXT, "s.citext", "DO 'CREATE EXTENSION citext'", false, List.of(), List.of()),
          new UserType(
              LOGIN,
              "s.login",
              "CREATE DOMAIN s.login AS s.citext",
              true,
              List.of(),
              List.of(CITEXT)),
          new UserType(
              STATE, "s.state", "CREATE TYPE s.state AS ENUM ('a')", true, List.of("a"), List.of()),
          new UserType(NOTE, "s.note", "CREATE DOMAIN s.note AS text", true, List.of(), List.of()));

  @Test
  void textNeverStandsForWhatMayBeAnExtensionsType() {
    assertThat(standIns(Set.of())).containsExactly("bytea", "bytea", "text", "text", "bytea");
    assertThat(standIns(Set.of(CITEXT)))
        .containsExactly("s.citext", "s.citext", "text", "text", "bytea");
  }

  private static List<String> standIns(Set<Integer> available) {
    StandInTypes types = new StandInTypes(TYPES, available);
    return List.of(CITEXT, LOGIN, STATE, NOTE, UNKNOWN).stream()
        .map(id -> types.of(new Table.Column(1, "c", id, -1, "its own")).type())
        .toList();
  }
}
