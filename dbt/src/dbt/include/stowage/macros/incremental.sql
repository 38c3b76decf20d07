{# How incremental models and snapshots take new rows. #}

{# dbt widens no column under a contract. But here a text has its query's type, and the contract's length is a CHECK. #}
{% macro stowage__process_schema_changes(on_schema_change, source_relation, target_relation) %}
  {% do adapter.expand_target_column_types(source_relation, target_relation) if config.get('contract').enforced %}
  {{ return(dbt.default__process_schema_changes(on_schema_change, source_relation, target_relation)) }}
{% endmacro %}

{% macro stowage__get_incremental_default_sql(arguments) %}
  {{ return(get_incremental_delete_insert_sql(arguments) if arguments['unique_key'] else get_incremental_append_sql(arguments)) }}
{% endmacro %}

{#
  A batch replaces the rows of its period, and those with its keys, as far as the predicates let it. The bounds have no type, as in
  dbt's own filter on the batch's inputs, so that a TIMESTAMP or a DATE ignores their offset in both, whatever the session's zone is.
#}
{% macro stowage__get_incremental_microbatch_sql(arguments) %}
  {% set allowed = '(' ~ (arguments['incremental_predicates'] or ['true']) | join(') and (') ~ ')' %}
  delete from {{ arguments['target_relation'] }} as DBT_INTERNAL_DEST
  where {{ config.get('event_time') }} >= '{{ model.batch.event_time_start }}'
    and {{ config.get('event_time') }} < '{{ model.batch.event_time_end }}'
    and {{ allowed }};
  {{ stowage__get_incremental_default_sql(dict(arguments, incremental_predicates=[allowed])) }}
{% endmacro %}

{# dbt gives a deleted row an untyped NULL for each column that the snapshot lacks, which fits only a text. So those are added first. #}
{% macro stowage__snapshot_staging_table(strategy, source_sql, target_relation) %}
  {% if strategy.hard_deletes == 'new_record' %}
    {% set probe = make_temp_relation(target_relation, '__dbt_columns') %}
    {% do run_query('create temporary table ' ~ probe ~ ' as ' ~ get_empty_subquery_sql(source_sql)) %}
    {% do create_columns(target_relation, adapter.get_missing_columns(probe, target_relation)) %}
    {% do run_query('drop table ' ~ probe) %}
  {% endif %}
  {{ return(dbt.default__snapshot_staging_table(strategy, source_sql, target_relation)) }}
{% endmacro %}

{# A row that comes back with its former time has the id of its closed version, so a MERGE on that id would not add it. #}
{% macro stowage__snapshot_merge_sql(target, source, insert_cols) %}
  {% set names = config.get('snapshot_table_column_names') or get_snapshot_table_column_names() %}
  update {{ target }} as kept set {{ names.dbt_valid_to }} = staged.{{ names.dbt_valid_to }}
  from {{ source }} as staged
  where staged.dbt_change_type <> 'insert' and staged.{{ names.dbt_scd_id }} = kept.{{ names.dbt_scd_id }}
    and (kept.{{ names.dbt_valid_to }} is null or kept.{{ names.dbt_valid_to }} = ({{ config.get('dbt_valid_to_current') or 'null' }}));
  insert into {{ target }} ({{ insert_cols | join(', ') }})
  select {{ insert_cols | join(', ') }} from {{ source }} where dbt_change_type = 'insert'
{% endmacro %}
