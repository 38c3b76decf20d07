package io.stowage.coordinator.external;

import io.stowage.model.table.SqlIdentifiers;
import io.stowage.storage.external.PostgresConnections;

/**
 * The SQL with which a reader proves that it reads the exported snapshot. A snapshot fixes rows,
 * but PostgreSQL finds names, partitions and files in its newest catalog:
 *
 * <pre>
 *   holder   locks scans, exports the snapshot
 *   other    ATTACH PARTITION day2, or TRUNCATE of a table that a function reads
 *   reader   finds day2's rows in scans, or that table empty
 * </pre>
 *
 * <p>A reader's locks list all that it has read, and keep it from changing further. A relation is
 * sound if the holder has had it locked since before the snapshot, or if the rows that describe it
 * in the snapshot's catalog have not been replaced since. An ATTACH or INHERIT need not replace any
 * but those of the child's columns, so these count in either case.
 *
 * @param pid the holder's process
 * @param transaction its virtual id, which a server that has restarted gives out again
 * @param visibility the snapshot as {@code txid_current_snapshot} shows it
 */
record PostgresMomentCheck(int pid, String transaction, String visibility) {
  /** A condition that is true, or else fails with a sentence that says what has changed. */
  String conditionFor(PostgresRelation relation) {
    // Users' objects have OIDs from 16384 on. A row's xmax lacks the epoch, so we take the nearest.
    return """
      (WITH locks AS (
         SELECT relation, pid = pg_catalog.pg_backend_pid() AS is_own FROM pg_catalog.pg_locks
         WHERE granted AND (pid = pg_catalog.pg_backend_pid() OR (pid = %1$d AND virtualtransaction = %2$s))),
       relations AS (
         SELECT id, (id IN (SELECT relation FROM locks WHERE NOT is_own)) IS TRUE AS is_held FROM (%6$s) AS read (id)
         WHERE id >= 16384
           AND (pg_catalog.pg_identify_object('pg_catalog.pg_class'::pg_catalog.regclass, id, 0)).type
               NOT IN ('index', 'toast table', 'sequence')),
       replaced AS (
         SELECT id, base + (ended::text::bigint - base)::bit(32)::int AS by_transaction
         FROM relations, pg_catalog.txid_snapshot_xmin(pg_catalog.txid_current_snapshot()) AS base, LATERAL (
           SELECT xmax FROM pg_catalog.pg_attribute WHERE attrelid = id
           UNION ALL SELECT xmax FROM pg_catalog.pg_class WHERE oid = id AND NOT is_held
           UNION ALL SELECT xmax FROM pg_catalog.pg_inherits WHERE inhparent = id AND NOT is_held
           UNION ALL SELECT xmax FROM pg_catalog.pg_rewrite WHERE ev_class = id AND NOT is_held
           UNION ALL SELECT xmax FROM pg_catalog.pg_policy WHERE polrelid = id AND NOT is_held
           UNION ALL SELECT n.xmax FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
                     WHERE c.oid = id AND NOT is_held) AS versions (ended)
         WHERE ended::text <> '0'),
       changed AS (
         SELECT id FROM relations WHERE NOT EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = id)
         UNION ALL SELECT id FROM replaced
         WHERE CASE WHEN by_transaction >= pg_catalog.txid_snapshot_xmin(pg_catalog.txid_current_snapshot())
                    THEN pg_catalog.txid_status(by_transaction) = 'committed' END)
       SELECT (%7$s || CASE
         WHEN NOT EXISTS (SELECT FROM locks WHERE NOT is_own) OR pg_catalog.txid_current_snapshot()::text <> %3$s
           THEN 'the connection that held the snapshot has ended'
         WHEN NOT EXISTS (
             SELECT FROM locks JOIN pg_catalog.pg_class c ON c.oid = relation JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
             WHERE is_own AND relation = %4$d AND pg_catalog.format('%%I.%%I', nspname, relname) = %5$s)
           THEN 'the name ' || %5$s || ' has passed to another table since the snapshot'
         ELSE (SELECT id::pg_catalog.regclass || ' has been rewritten, attached or altered since the snapshot' FROM changed LIMIT 1)
         END || '; send the job again' || %7$s)::int IS NULL)"""
        .formatted(
            pid,
            SqlIdentifiers.literal(transaction),
            SqlIdentifiers.literal(visibility),
            relation.oid(),
            SqlIdentifiers.literal(relation.name()),
            relation.isPlain() ? treeOf(relation) : "SELECT relation FROM locks WHERE is_own",
            SqlIdentifiers.literal(PostgresConnections.MESSAGE_MARK));
  }

  /**
   * A condition that leaves out the partitions which have come since the snapshot, so that they
   * need not fail the job. Their array is computed once for all partitions, and is nearly always
   * empty.
   */
  static String inSnapshotsPartitions(PostgresRelation relation) {
    if (!relation.isPlain()) {
      return "true";
    }
    return """
    tableoid <> ALL (ARRAY(
      SELECT id FROM (
        SELECT relation FROM pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid() AND relation >= 16384
        EXCEPT (%s)) AS others (id)
      WHERE (pg_catalog.pg_identify_object('pg_catalog.pg_class'::pg_catalog.regclass, id, 0)).type <> 'index'))"""
        .formatted(treeOf(relation));
  }

  /** The table that has the name in the snapshot, and its partitions there. */
  private static String treeOf(PostgresRelation relation) {
    return """
    WITH RECURSIVE tree (id) AS (
      SELECT c.oid FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
      WHERE nspname = (pg_catalog.parse_ident(%1$s))[1]::name AND relname = (pg_catalog.parse_ident(%1$s))[2]::name
      UNION SELECT inhrelid FROM pg_catalog.pg_inherits JOIN tree ON inhparent = id)
    SELECT id FROM tree"""
        .formatted(SqlIdentifiers.literal(relation.name()));
  }
}
