{# With these, the project runs on PostgreSQL and builds every table anew. #}
{% materialization table, adapter='stowage' %}{{ return(dbt.materialization_table_default()) }}{% endmaterialization %}

{% materialization view, adapter='stowage' %}
  {% set existing = load_cached_relation(this) %}
  {% do adapter.drop_relation(existing) if existing and existing.is_table %}
  {% call statement('main') %} create or replace view {{ this }} as {{ sql }} {% endcall %}
  {% do adapter.commit() %}
  {{ return({'relations': [this.incorporate(type='view')]}) }}
{% endmaterialization %}

{% materialization materialized_view, adapter='stowage' %}
  {% call statement('main') %}
    drop materialized view if exists {{ this }};
    create materialized view {{ this }} as {{ sql }}
  {% endcall %}
  {% do adapter.commit() %}
  {{ return({'relations': [this.incorporate(type='materialized_view')]}) }}
{% endmaterialization %}

{% macro stowage__create_table_as(temporary, relation, sql) %}
  {% if temporary %} drop table if exists {{ relation }}; {% endif %}
  {% if config.get('contract').enforced %}
    create table {{ relation }} ({% for it in model['columns'].values() %}{{ it.name }} {{ it.data_type }}{{ ',' if not loop.last }}{% endfor %});
    insert into {{ relation }} {{ get_select_subquery(sql) }}
  {% else %}
    create table {{ relation }} as {{ sql }}
  {% endif %}
{% endmacro %}

{% macro stowage__safe_cast(field, type) %}cast({{ field }} as {{ type }}){% endmacro %}
