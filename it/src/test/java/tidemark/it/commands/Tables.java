package tidemark.it.commands;

import tidemark.lab.rig.Database;

/** A few tables of the kinds that {@code check} has something to say about. */
final class Tables {
  private static final String TABLES =
      """
      CREATE TYPE mood AS ENUM ('calm');
      CREATE TABLE t (k int PRIMARY KEY, m mood); CREATE INDEX ON t (m);
      CREATE TABLE keyless (v int); CREATE UNLOGGED TABLE fleeting (v int)
      """;

  private Tables() {}

  static Database withTables(Database database) {
    database.execute(TABLES);
    return database;
  }
}
