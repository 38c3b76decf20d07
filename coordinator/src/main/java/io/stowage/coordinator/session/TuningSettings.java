package io.stowage.coordinator.session;

import com.google.common.base.Splitter;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * The settings that only tune PostgreSQL's plans, memory, logs and durability. Scripts set them, so
 * they are kept and shown, with PostgreSQL's defaults. None has an effect: a commit is durable
 * whatever {@code synchronous_commit} says.
 */
final class TuningSettings {
  private static final Map<String, String> DEFAULTS =
      Splitter.onPattern("\\s+")
          .omitEmptyStrings()
          .withKeyValueSeparator('=')
          .split(
              """
      work_mem=4MB maintenance_work_mem=64MB temp_buffers=8MB hash_mem_multiplier=2
      effective_cache_size=4GB effective_io_concurrency=1 maintenance_io_concurrency=10
      temp_tablespaces= default_tablespace= default_table_access_method=heap default_toast_compression=pglz
      synchronous_commit=on commit_delay=0 commit_siblings=5 deadlock_timeout=1s synchronize_seqscans=on
      max_parallel_workers=8 max_parallel_workers_per_gather=2 max_parallel_maintenance_workers=2
      parallel_leader_participation=on parallel_setup_cost=1000 parallel_tuple_cost=0.1 force_parallel_mode=off
      debug_parallel_query=off min_parallel_table_scan_size=8MB min_parallel_index_scan_size=512kB
      seq_page_cost=1 random_page_cost=4 cpu_tuple_cost=0.01 cpu_index_tuple_cost=0.005 cpu_operator_cost=0.0025
      default_statistics_target=100 constraint_exclusion=partition cursor_tuple_fraction=0.1 plan_cache_mode=auto
      from_collapse_limit=8 join_collapse_limit=8 geqo=on geqo_threshold=12 geqo_effort=5 recursive_worktable_factor=10
      jit_above_cost=100000 jit_inline_above_cost=500000 jit_optimize_above_cost=500000
      vacuum_cost_delay=0 vacuum_cost_limit=200 vacuum_freeze_min_age=50000000 gin_pending_list_limit=4MB
      log_statement=none log_duration=off log_min_duration_statement=-1 log_min_messages=warning log_temp_files=-1
      track_io_timing=off check_function_bodies=on row_security=on xmloption=content escape_string_warning=on
      tcp_keepalives_idle=0 tcp_keepalives_interval=0 tcp_keepalives_count=0
      enable_async_append=on enable_bitmapscan=on enable_gathermerge=on enable_hashagg=on enable_hashjoin=on
      enable_incremental_sort=on enable_indexonlyscan=on enable_indexscan=on enable_material=on enable_memoize=on
      enable_mergejoin=on enable_nestloop=on enable_parallel_append=on enable_parallel_hash=on
      enable_partition_pruning=on enable_partitionwise_aggregate=off enable_partitionwise_join=off
      enable_presorted_aggregate=on enable_seqscan=on enable_sort=on enable_tidscan=on
      """);

  private TuningSettings() {}

  static Optional<SettingDefinition> find(String written) {
    String name = written.toLowerCase(Locale.ROOT);
    return Optional.ofNullable(DEFAULTS.get(name))
        .map(
            initial ->
                name.startsWith("enable_")
                    ? SettingDefinition.flag(name, initial)
                    : SettingDefinition.free(name, initial));
  }
}
