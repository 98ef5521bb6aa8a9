package tidemark.it.upgrade;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import tidemark.it.fixture.Schemas;
import tidemark.lab.rig.Database;

/**
 * The definitions of Tidemark's objects in a database, less what is peculiar to an installation.
 */
record InstalledSchema(Map<String, String> definitions) {
  /** Tables whose names say that the test has changed them are left out: they have a history. */
  static InstalledSchema ofReplica(Database database) {
    InstalledSchema schema =
        read(
            database, "^(public|tidemark|tidemark_data|tidemark_portions|tidemark_retired_views)$");
    // Some of their objects have only the table's OID in their names.
    Pattern altered =
        Pattern.compile(
            database.value(
                "SELECT concat('altered|_(', string_agg(substring(relname FROM '[0-9]+$'), '|'), ')\\b')"
                    + " FROM pg_class WHERE relname ^@ 'versions_altered'"));
    schema.definitions.keySet().removeIf(name -> altered.matcher(name).find());
    return schema;
  }

  static InstalledSchema ofSource(Database source, String installation) {
    return read(source, "^" + installation);
  }

  private static InstalledSchema read(Database database, String schemas) {
    Map<String, String> definitions = new TreeMap<>();
    for (String row :
        database.rows(Schemas.script("describe-installation.sql").replace("{schemas}", schemas))) {
      String[] parts =
          row.replaceAll("tidemark_[0-9a-f]{12}_\\d+", "tidemark_ID")
              // The LSN from which a view answers.
              .replaceAll(
                  "((readable|readable_planning)\\('[^']*'::text, |lowest_planning\\(|GREATEST\\([\\w.]+, )[(']\\d+[)']",
                  "$1LSN")
              // The time of the last revocation; see planned-routines.sql.
              .replaceAll("(?s)^(function tidemark.routines_version\\(\\).*SELECT )\\d+", "$1TIME")
              // A parent gets its partitions' bounds by a schema change, and so has such an LSN.
              .replaceAll(
                  " AND (\\( SELECT tidemark.readable%1$s AS readable\\)|tidemark.readable_planning%1$s)"
                      .formatted("\\('public.events'::text, LSN::bigint\\)"),
                  "")
              .split(": ", 2);
      definitions.put(parts[0], parts[1]);
    }
    return new InstalledSchema(definitions);
  }

  /** In words, each with the first line that differs. */
  List<String> differencesFrom(InstalledSchema fresh) {
    List<String> differences = new ArrayList<>();
    TreeSet<String> names = new TreeSet<>(definitions.keySet());
    names.addAll(fresh.definitions.keySet());
    for (String name : names) {
      if (!definitions.containsKey(name)) {
        differences.add("\nthe upgrade has not made " + name);
      } else if (!fresh.definitions.containsKey(name)) {
        differences.add("\nthe upgrade has not dropped " + name);
      } else if (!definitions.get(name).equals(fresh.definitions.get(name))) {
        List<String> own = (definitions.get(name) + "\n(end)").lines().toList();
        List<String> wanted = (fresh.definitions.get(name) + "\n(end)").lines().toList();
        int line = 0;
        while (own.get(line).equals(wanted.get(line))) {
          line++;
        }
        differences.add(
            "\n%s\n  upgraded: %s\n  fresh:    %s"
                .formatted(name, own.get(line), wanted.get(line)));
      }
    }
    return differences;
  }
}
