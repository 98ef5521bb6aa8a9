-- The JSON of a RelationState for each of some relations. It runs inside users' DDL, so it consists of index probes,
-- which are quick to plan, and it locks no table that the transaction has not locked. Where "thorough" is the constant
-- false, the planner leaves out all that only rare columns need, which halves the time. The result then counts only if
-- it is "complete". Of two versions of a catalog row it takes the one that the transaction wrote; see is-own-row.sql.
SELECT id,
  json_build_object(
    'id', id::int4, 'kind', coalesce(c.kind, {if_absent}), 'schema_id', c.relnamespace::int4,
    'name', CASE WHEN described THEN c.relname END,
    'parents', ARRAY(
      SELECT inhparent::int4 FROM pg_inherits WHERE inhrelid = id AND NOT inhdetachpending ORDER BY inhseqno),
    'storage', json_build_array(
      c.relfilenode::int8, columns.version, c.published_as, c.key_version, c.parents_version),
    'flags', array_remove(
      ARRAY[
        CASE WHEN is_empty THEN 'EMPTY' END,
        CASE WHEN {in_trigger} AND c.own THEN 'OWN_CLASS' END,
        CASE WHEN {in_trigger} AND columns.own THEN 'OWN_COLUMNS' END,
        -- A rewrite takes the file of a transient table, which is named for that table's OID and stays locked.
        CASE WHEN {in_trigger} AND c.relfilenode = ANY ({locked_exclusively}) THEN 'OWN_FILE' END,
        CASE
          WHEN {in_trigger}
              AND (
                SELECT true FROM pg_index
                WHERE indrelid = id AND CASE c.relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END
                  AND NOT {is_own_row}
                LIMIT 1) IS NULL
            THEN 'NO_OLD_KEY' END,
        CASE
          WHEN {in_trigger}
              AND CASE
                WHEN {thorough}
                  AND current_setting('transaction_isolation') <> 'read committed' THEN (
                    SELECT {is_own_row} FROM pg_attribute WHERE attrelid = id AND attnum = -1 LIMIT 1)
                ELSE true END
            THEN 'CURRENT' END,
        CASE
          WHEN {thorough} AND columns.any_computed AND current_setting('server_version_num')::int < 160000
              AND (
                WITH RECURSIVE above(oid) AS (
                  SELECT id UNION SELECT inhparent FROM above JOIN pg_inherits ON inhrelid = oid
                )
                SELECT true
                FROM above JOIN pg_attribute plain ON plain.attrelid = oid AND plain.attgenerated = ''
                JOIN pg_attribute own ON own.attrelid = id AND own.attname = plain.attname AND own.attgenerated <> ''
                LIMIT 1)
            THEN 'ASSIGNABLE_GENERATED' END,
        CASE WHEN c.superseded THEN 'SUPERSEDED' END,
        CASE WHEN {thorough} AND described AND {is_on_temporary} THEN 'ON_TEMPORARY' END,
        CASE WHEN {thorough} AND c.kind = 'UNREPLICABLE_CHILD' AND NOT c.is_selected THEN 'EXCLUDED' END,
        CASE
          WHEN {thorough}
              AND (
                id::int4 = ANY ({elsewhere})
                  OR (SELECT amhandler <> 'heap_tableam_handler'::regproc FROM pg_am WHERE oid = c.relam LIMIT 1))
            THEN 'ROWS_ELSEWHERE' END,
        CASE WHEN c.relhassubclass THEN 'HAS_CHILDREN' END,
        CASE WHEN c.relreplident = 'f' THEN 'IDENTITY_FULL' END],
      NULL),
    'partitioning', CASE WHEN c.relkind = 'p' OR c.relpartbound IS NOT NULL THEN json_build_object(
      'bound', CASE WHEN octet_length(c.relpartbound::text) < 30000 AND c.relpartbound::text !~ ':consttype \d{5}'
        THEN pg_get_expr(c.relpartbound, 0) ELSE '' END,
      'key_column', (
        SELECT partattrs[0] FROM pg_partitioned_table
        WHERE partrelid = id AND partclass[0] < 16384 AND partcollation[0] < 16384 LIMIT 1)) END,
    'declarations', json_build_object(
      'not_null', columns.not_null, 'strategy', partition_key.strategy, 'partition_key', partition_key.numbers,
      'fillfactor', substring(c.reloptions::text FROM '[{,]fillfactor=(\d+)[,}]')::int),
    'limits', c.limits, 'columns', columns.list, 'key', indexes.key, 'indexes', indexes.others, 'writes', {writes}) AS state,
  {thorough}
    OR (
      c.relpersistence = 'p' AND c.relkind <> 'f' AND c.relam < 16384 AND c.kind <> 'UNREPLICABLE_CHILD'
        AND columns.common IS NOT FALSE
        AND indexes.common IS NOT FALSE AND pg_my_temp_schema() = 0) AS complete,
  columns.types,
  CASE WHEN {in_trigger} AND {is_column_type} THEN c.reltype END AS row_type,
  -- Whether prepare.sql may have something to do.
  CASE
    WHEN c.published_as = 0 THEN is_empty AND c.kind = 'TABLE'
    ELSE c.kind <> 'TABLE' OR columns.any_computed OR c.relreplident = 'n'
      OR (c.relreplident = 'f') = (indexes.key IS NOT NULL) END AS unprepared
FROM unnest({among}) id
LEFT JOIN LATERAL (
    SELECT {is_own_row} AS own, relname, relnamespace, relkind, relpersistence, reltype, relfilenode, relreplident, relhassubclass,
      relam, relpartbound, reloptions, {thorough} AND {is_selected} AS is_selected,
      {kind} AS kind, {published_as} AS published_as,
      {read_limits} AS limits, {key_version} AS key_version, {parents_version} AS parents_version,
      {thorough} AND {in_trigger} AND {is_superseded} AS superseded
    FROM pg_class c WHERE c.oid = id AND (NOT {thorough} OR NOT {in_trigger} OR {has_latest_name})
    ORDER BY {thorough} AND NOT {is_own_row} LIMIT 1) c ON true
-- Only a key of plain columns, whose types sort and hash alike whatever the server's locale and OIDs. Text does so by
-- its bytes, which are the same on any replica of a database in UTF8.
LEFT JOIN LATERAL (
    SELECT CASE partstrat WHEN 'r' THEN 'RANGE' WHEN 'l' THEN 'LIST' ELSE 'HASH' END, (partattrs::int2[])[0:]
    FROM pg_partitioned_table
    WHERE c.relkind = 'p' AND partrelid = id AND partnatts = (
      SELECT count(
        (SELECT true FROM pg_attribute
         WHERE attrelid = id AND attnum = partattrs[i] AND attcollation = partcollation[i]
           AND atttypid = ANY ('{16,17,20,21,23,25,700,701,869,1042,1043,1082,1083,1114,1184,1700,2950}')
           AND (attcollation = 0 OR attcollation IN (100, 950, 951) AND (
             partstrat = 'l' OR getdatabaseencoding() = 'UTF8' AND (partstrat = 'h' OR attcollation <> 100)))
           AND (SELECT opcdefault FROM pg_opclass WHERE oid = partclass[i] AND oid < 16384 LIMIT 1)
         LIMIT 1))
      FROM generate_series(0, partnatts - 1) i)
    LIMIT 1) partition_key(strategy, numbers) ON true,
  LATERAL (
    SELECT c.kind <> 'NOT_REPLICATED',
      CASE WHEN id = ANY ({locked_exclusively}) THEN pg_relation_size(id) = 0 ELSE false END
    OFFSET 0) facts(described, is_empty),
  LATERAL (
    SELECT json_agg(
        json_build_array(
          attnum, attname, atttypid::int4, atttypmod,
          CASE WHEN {thorough} THEN {column} ->> 'type' ELSE format_type(atttypid, atttypmod) END,
          collations::int4[],
          CASE WHEN carried THEN 'WAL' WHEN attgenerated = 's' THEN 'STORED' ELSE 'VIRTUAL' END,
          CASE
            WHEN {thorough}
              AND NOT carried THEN (
                SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = id AND adnum = attnum LIMIT 1) END,
          CASE
            WHEN {thorough}
              AND NOT carried THEN (
                SELECT ({basis})
                FROM (
                  SELECT adbin::text, pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = id AND adnum = attnum
                  LIMIT 1) parsed(tree, expression)) END,
          CASE
            WHEN {thorough}
              AND NOT carried THEN (
                SELECT CASE used[1] WHEN 'opno' THEN used[2]::oid::regoperator::text ELSE used[2]::oid::regprocedure::text END
                FROM pg_attrdef, regexp_matches(adbin::text, '(funcid|opno) (\d+)', 'g') used
                WHERE adrelid = id AND adnum = attnum AND used[2]::int8 >= 16384 LIMIT 1) END,
          CASE WHEN atthasmissing AND {in_trigger} THEN array_to_string(attmissingval, '') END)) AS list,
      {columns_version} AS version,
      array_agg(attnum) FILTER (
        WHERE attnotnull AND attnum <> ALL (ARRAY(
          SELECT conkey[1] FROM pg_constraint WHERE conrelid = id AND contype = 'n' AND NOT convalidated))) AS not_null,
      bool_or(own) AS own, bool_or(NOT carried) AS any_computed,
      -- Numbers, text, times, bytea, uuid, json, inet, the commonest arrays and enums, in the default collation.
      bool_and(
        attgenerated = '' AND attcollation IN (0, 100)
          AND (
            atttypid = ANY (
              '{16,17,20,21,23,25,26,114,700,701,869,1007,1009,1015,1016,
                1042,1043,1082,1083,1114,1184,1186,1700,2950,2951,3802}')
              OR NOT {thorough} AND c.relreplident <> 'i' AND (
                SELECT typtype = 'e' AND NOT typnamespace::regnamespace::text ^@ 'pg_' FROM pg_type
                WHERE oid = atttypid LIMIT 1) IS TRUE)) AS common,
      -- The catalog already has the types of the columns that the transaction did not touch.
      array_agg(atttypid) FILTER (WHERE atttypid >= 16384 AND (own OR NOT {in_trigger}))
        || CASE
          WHEN {thorough} THEN string_to_array(
            string_agg(array_to_string(collations, ' '), ' ')
              FILTER (WHERE collations <> '{}' AND (own OR NOT carried OR NOT {in_trigger})),
            ' ')::oid[] END AS types
    FROM (
      SELECT DISTINCT ON (attnum) xmin, {is_own_row} AS own, {is_in_wal} AS carried, attnum,
        attrelid, attname, atttypid, atttypmod,
        attcollation, attgenerated, attisdropped, attnotnull, atthasdef, atthasmissing, attmissingval,
        -- Printing a value of a row type locks the table that it belongs to. If that is taken, this table is closed
        -- instead.
        CASE WHEN {in_trigger} AND atttypid >= 16384 AND atthasmissing THEN set_config('lock_timeout', '1ms', true) END
      FROM pg_attribute WHERE attrelid = id AND attnum > 0 AND described
      ORDER BY attnum, {thorough} AND NOT {is_own_row}) attribute,
      LATERAL (
        SELECT CASE
          WHEN {thorough} AND NOT carried THEN ARRAY(
            SELECT attcollation WHERE attcollation >= 16384
            UNION SELECT used[1]::oid FROM pg_attrdef, regexp_matches(adbin::text, ':collOid (\d+)', 'g') used
            WHERE adrelid = id AND adnum = attnum AND used[1]::int8 >= 16384
            ORDER BY 1)
          WHEN attcollation >= 16384 THEN ARRAY[attcollation]
          ELSE '{}' END) named(collations)
    WHERE NOT attisdropped) columns,
  LATERAL (
    SELECT (
        array_agg(
          (SELECT json_agg(
             json_build_array(
               indkey[i],
               CASE
                 WHEN {thorough}
                   AND indclass[i] >= 16384 AND NOT bytewise THEN (
                     SELECT (SELECT nspname FROM pg_namespace WHERE oid = coalesce(equality.schema, opcnamespace))
                     FROM pg_opclass,
                       -- The classes of btree_gist, for one, use the operators of pg_catalog.
                       LATERAL (
                         SELECT max((SELECT oprnamespace FROM pg_operator WHERE oid = amopopr AND oprname = '='))
                         FROM pg_amop
                         WHERE (amopfamily, amoplefttype, amoprighttype) = (opcfamily, opcintype, opcintype)) equality(schema)
                     WHERE oid = indclass[i])
                 ELSE 'pg_catalog' END,
               CASE
                 WHEN bytewise THEN 'text COLLATE "C"'
                 WHEN {thorough} THEN (
                   WITH RECURSIVE below(oid, depth) AS (
                     SELECT atttypid, 0 FROM pg_attribute WHERE attrelid = id AND attnum = indkey[i]
                     UNION ALL SELECT (SELECT typbasetype FROM pg_type WHERE oid = below.oid LIMIT 1), depth + 1
                     FROM below WHERE oid <> 0
                   )
                   -- A domain's base type as the replica has it, which may be text.
                   SELECT CASE depth WHEN 0 THEN '' ELSE {column} ->> 'type' END
                   FROM (
                     SELECT depth, 0 AS attnum, '' AS attname, oid AS atttypid, -1 AS atttypmod, 0::oid AS attcollation
                     FROM below WHERE oid <> 0 ORDER BY depth DESC LIMIT 1) base)
                 ELSE '' END))
           FROM generate_series(0, indnkeyatts - 1) i,
             -- An unreliable key that has to do may tell apart strings that are equal to their column.
             LATERAL (
               SELECT CASE
                 WHEN {thorough} AND own_equality THEN (
                   SELECT (SELECT typcategory = 'S' FROM pg_type WHERE oid = atttypid LIMIT 1) FROM pg_attribute
                   WHERE attrelid = id AND attnum = indkey[i] LIMIT 1)
                 ELSE false END) comparison(bytewise))) FILTER (WHERE is_key))[1] AS key,
      bool_and(16384 > ALL (indclass::oid[])) FILTER (WHERE is_key) AS common,
      array_remove(
        array_agg(
          -- Only the printed text can say where its names end: they may be renamed at any moment.
          CASE WHEN NOT indisunique THEN '' WHEN indimmediate THEN 'UNIQUE ' ELSE 'UNIQUE DEFERRABLE ' END
            || regexp_replace(pg_get_indexdef(indexrelid), '^(?:"[^"]*"|[^"])*? USING ', '')) FILTER (WHERE NOT is_key),
        NULL) AS others
    FROM (
      SELECT indexrelid, indkey, indclass, indnkeyatts, indisunique, indimmediate,
        {thorough} AND indisreplident AND NOT indisprimary AND {has_own_equality} AS own_equality,
        indimmediate AND CASE c.relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END
          AND NOT ({thorough} AND {is_unreliable_key}) AS is_key
      FROM pg_index
      WHERE indrelid = id AND indisvalid AND indislive AND c.kind = 'TABLE'
        AND indexrelid::regclass::text <> indexrelid::text
      ORDER BY indexrelid) index) indexes
