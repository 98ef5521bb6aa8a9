package tidemark.node.io.source.objects;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.core.log.VersionedFormat;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.OwnTransactionIds;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.definitions.DefinitionPrinter;
import tidemark.node.io.definitions.DefinitionPrinter.Extent;

/**
 * Assembles the script that installs {@link SourceObjects}, from {@code install.sql} and the
 * functions' own files. It does not depend on the selection of tables.
 */
final class InstallScript {
  /** The bytes of definitions in one report. Capture and each worker hold it in memory. */
  private static final int LONGEST_DEFINITIONS_REPORT = 5 << 20;

  /** Those of {@code install.sql} whose bodies are files of their own. */
  private static final List<String> FUNCTIONS =
      List.of(
          "before_ddl",
          "before_rewrite",
          "before_detach",
          "outline",
          "forget_identities",
          "after_ddl",
          "not_yet_reported",
          "prepare",
          "unpublish",
          "suspend_publishing",
          "resume_publishing",
          "report_objects",
          "report_definitions",
          "report_unpublished_drops",
          "set_identity",
          "restore_identity",
          "lock_briefly",
          "lock_for_command",
          "run_own_ddl",
          "select_tables",
          "withdraw");

  private InstallScript() {}

  /** {@code purpose} becomes the comment on the schema. */
  static String of(String name, String purpose) {
    SourceCatalog catalog = new SourceCatalog(name);
    Map<String, String> values = new HashMap<>();
    values.put("text_format", Database.TEXT_FORMAT_CLAUSES);
    values.put("own_ids", OwnTransactionIds.functionIn(name));
    values.put("purpose", Sql.literal(purpose));
    values.put("written", Integer.toString(VersionedFormat.STATE.written()));
    values.put(
        "settings",
        "SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on"
            + " SET quote_all_identifiers = off SET lock_timeout = '200ms' SET jit = off"
            + " SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off");
    values.put(
        "described",
        "OUT _complete boolean, OUT _relations json, OUT _roots oid[], OUT _row_types oid[], OUT _unprepared oid[]");
    values.put(
        "make_notes_private",
        new SourceCatalog(name + "_notes").query("revoke-default-privileges.sql", Map.of()));
    values.put(
        "make_cutoff_private",
        new SourceCatalog("tidemark_cutoff").query("revoke-default-privileges.sql", Map.of()));
    values.put("describe_common", Sql.literal(catalog.describingInTrigger(false)));
    values.put("describe_thoroughly", Sql.literal(catalog.describingInTrigger(true)));
    String types = catalog.query("types.sql", Map.of("roots", "SELECT unnest($1)"));
    values.put(
        "describe_types",
        Sql.literal(
            "BEGIN RETURN (SELECT json_agg(each_type) FROM (%s) all_types(each_type)); END"
                .formatted(types)));
    String selected =
        catalog.query(
            "is-selected.sql",
            Map.of("relation", "$1", "included", "%1$L::text[]", "excluded", "%2$L::text[]"));
    values.put("print_plain_tables", printingDefinitions(Extent.PLAIN_TABLES));
    values.put("print_definitions", printingDefinitions(Extent.OBJECTS));
    values.put("print_definitions_with_rest", printingDefinitions(Extent.WITH_REST));
    // Joins are probes, whatever the statistics say. A hash table takes its estimated size up
    // front, within work_mem.
    values.put(
        "few_rows",
        "SET enable_hashjoin = off SET enable_mergejoin = off SET enable_hashagg = off SET enable_memoize = off"
            + " SET work_mem = '256kB' SET hash_mem_multiplier = 1 SET max_parallel_workers_per_gather = 0");
    Map<String, String> parts =
        Map.of(
            "is_selected_format", Sql.literal(selected),
            "among", "$1",
            "longest_report", Integer.toString(LONGEST_DEFINITIONS_REPORT));
    for (String function : FUNCTIONS) {
      values.put(function, Sql.literal(catalog.query(function.replace('_', '-') + ".sql", parts)));
    }
    return catalog.query("install.sql", values);
  }

  private static String printingDefinitions(Extent extent) {
    return Sql.literal(
        "#variable_conflict use_column\nBEGIN RETURN (%s); END"
            .formatted(DefinitionPrinter.queryForSome(extent)));
  }
}
