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
    {% set columns, mark, is_current = stowage_probe(sql, relation, existing) %}
    {% if is_current and not should_full_refresh() %}
      {% do store_raw_result('main', message='UNCHANGED', code='UNCHANGED', rows_affected=-1) %}
    {% else %}
      {# A replacement can only add columns. #}
      {% set former = adapter.get_columns_in_relation(relation) if existing else [] %}
      {% do adapter.drop_relation(relation) if former != columns[:former | length] %}
      {% call statement('main') %}
        create or replace view {{ relation }} as ( /* {{ mark }} */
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
    {% set columns, mark, is_current = stowage_probe(sql, relation, existing) %}
    {% do stowage_drop_undeclared(relation) if existing %}
    {% call statement('main') %}
      {% if is_current and not should_full_refresh() %}
        refresh materialized view {{ relation }}
      {% else %}
        create or replace materialized view {{ relation }} {{ stowage_layout_clauses() }} as ( /* {{ mark }} */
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
  {# In PostgreSQL, each run makes a table or a view anew, but not a materialized view. #}
  {% if existing and (not relation.is_materialized_view or should_full_refresh()) %}
    {% do stowage_reset_grants(relation) %}
  {% else %}
    {% do apply_grants(relation, config.get('grants'), should_revoke=existing is not none) %}
  {% endif %}
  {% do persist_docs(relation, model) %}
  {{ run_hooks(post_hooks, inside_transaction=True) }}
  {% do adapter.commit() %}
  {{ run_hooks(post_hooks, inside_transaction=False) }}
{% endmacro %}

{#
  Sends the model's header, and tries its query as a temporary view. Returns that one's columns, a mark for the view's
  text, and whether the existing view has that mark. It covers all that a view fixes when it is created: its query,
  columns, layout and time zone, and what each name in it stands for, since a view follows renames.
#}
{% macro stowage_probe(query, relation, existing) %}
  {% set probe = make_temp_relation(this, '__dbt_columns') %}
  {% do run_query((config.get('sql_header') or '') ~ '\ncreate temporary view ' ~ probe ~ ' as (' ~ query ~ '\n)') %}
  {% set columns = adapter.get_columns_in_relation(probe) %}
  {% set meaning = run_query("select pg_get_viewdef(" ~ stowage_oid_of(probe) ~ "), current_setting('TimeZone'), current_setting('search_path')") %}
  {% set fixed = [query, config.get('sql_header'), stowage_layout_clauses(), meaning.rows[0] | list, columns,
                  stowage_identities_of(stowage_inputs_of(probe))] %}
  {% do run_query('drop view ' ~ probe) %}
  {% set mark = 'dbt ' ~ local_md5(fixed | string) %}
  {{ return((columns, mark, existing and mark in existing.definition)) }}
{% endmacro %}
