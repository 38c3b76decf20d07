{#
  Tables, views and materialized views keep their identity from run to run, and what has not changed
  is not declared again. That lets Stowage patch a table instead of computing all of it.
#}

{% materialization table, adapter='stowage' %}
  {% set relation = this.incorporate(type='table') %}
  {% call(existing) stowage_building(relation) %}
    {% set query = stowage_contracted(sql) %}
    {% do stowage_drop_undeclared(relation) if existing %}
    {% call statement('main') %}
      {{ config.get('sql_header') or '' }}
      create or replace table {{ relation }} {{ stowage_layout_clauses() }} as (
        {{ query }}
      )
    {% endcall %}
    {% do stowage_add_declared(relation) %}
  {% endcall %}
  {{ return({'relations': [relation]}) }}
{% endmaterialization %}

{% materialization view, adapter='stowage' %}
  {% set relation = this.incorporate(type='view') %}
  {% call(existing) stowage_building(relation) %}
    {% do get_assert_columns_equivalent(sql) if config.get('contract').enforced %}
    {% set columns, whole, is_current = stowage_fingerprints(sql, relation, existing) %}
    {% if is_current and not should_full_refresh() %}
      {% do store_raw_result('main', message='UNCHANGED', code='UNCHANGED', rows_affected=-1) %}
    {% else %}
      {% do adapter.drop_relation(relation) if existing and columns not in existing.definition %}
      {% call statement('main') %}
        {{ config.get('sql_header') or '' }}
        create or replace view {{ relation }} as ( /* {{ whole }} */
          {{ sql }}
        )
      {% endcall %}
    {% endif %}
  {% endcall %}
  {{ return({'relations': [relation]}) }}
{% endmaterialization %}

{% materialization materialized_view, adapter='stowage' %}
  {% set relation = this.incorporate(type='materialized_view') %}
  {% call(existing) stowage_building(relation) %}
    {% set columns, whole, is_current = stowage_fingerprints(sql, relation, existing) %}
    {% do stowage_drop_undeclared(relation) if existing %}
    {% call statement('main') %}
      {{ config.get('sql_header') or '' }}
      {% if is_current and not should_full_refresh() %}
        refresh materialized view {{ relation }}
      {% else %}
        create or replace materialized view {{ relation }} {{ stowage_layout_clauses() }} as ( /* {{ whole }} */
          {{ sql }}
        )
      {% endif %}
    {% endcall %}
    {% do stowage_add_declared(relation) %}
  {% endcall %}
  {{ return({'relations': [relation]}) }}
{% endmaterialization %}

{# Runs its body in one transaction with the hooks, grants and comments. The body is told of the relation that it replaces. #}
{% macro stowage_building(relation) %}
  {{ run_hooks(pre_hooks, inside_transaction=False) }}
  {{ run_hooks(pre_hooks, inside_transaction=True) }}
  {# dbt's cache does not know what a DROP ... CASCADE has taken along. #}
  {% call statement('existing', fetch_result=True) %}
    select {{ stowage_kind_of('c') }} as kind,
           case when c.relkind in ('v', 'm') then pg_get_viewdef(c.oid) else '' end as definition
    from pg_catalog.pg_class c where c.oid = {{ stowage_oid_of(relation) }}
  {% endcall %}
  {% set found = load_result('existing').table.rows | first | default(none) %}
  {% set existing = found if found and found.kind == relation.type else none %}
  {% do adapter.drop_relation(relation.incorporate(type=found.kind)) if found and not existing %}
  {% do caller(existing) %}
  {% do apply_grants(relation, config.get('grants'), should_revoke=true) %}
  {% do persist_docs(relation, model) %}
  {{ run_hooks(post_hooks, inside_transaction=True) }}
  {% do adapter.commit() %}
  {{ run_hooks(post_hooks, inside_transaction=False) }}
{% endmacro %}

{#
  Marks for a view's text: of its columns, and of all that a view fixes when it is created. That is its query,
  layout and time zone, and the columns of its inputs, which decide what a `*` stands for.
  The third result says whether the existing view has that mark, and has not followed an input to another name.
#}
{% macro stowage_fingerprints(query, relation, existing) %}
  {% set probe = make_temp_relation(this, '__dbt_columns') %}
  {% do run_query('create temporary view ' ~ probe ~ ' as (' ~ query ~ '\n)') %}
  {% set found = adapter.get_columns_in_relation(probe) %}
  {% set inputs = stowage_inputs_of(probe) %}
  {% set meaning %}
    select pg_get_viewdef({{ stowage_oid_of(probe) }}), current_setting('TimeZone')
    {% for input in inputs %}
      union all
      select {{ stowage_literal(input) }} || ' ' || attnum, attname || ' ' || format_type(atttypid, atttypmod)
      from pg_catalog.pg_attribute
      where attrelid = {{ stowage_oid_of_input(input) }} and attnum > 0 and not attisdropped
    {% endfor %}
    order by 1
  {% endset %}
  {% set fixed = [query, config.get('sql_header'), stowage_layout_clauses(), run_query(meaning).rows | map('list') | list] %}
  {% do run_query('drop view ' ~ probe) %}
  {% set columns = 'dbt ' ~ local_md5(found | map(attribute='name') | list ~ found | map(attribute='dtype') | list) %}
  {% set whole = columns ~ ' ' ~ local_md5(fixed | string) %}
  {{ return((columns, whole, existing and whole in existing.definition and stowage_inputs_of(relation) == inputs)) }}
{% endmacro %}
