{#
  Gives a model's table a layout. Copy this file into the macros folder of a dbt project, and write
  in a model:

    {{ config(materialized='table', meta={'layout': 'PARTITIONED BY HASH (id) SORTED BY (id)'}) }}

  The temporary table of an incremental model gets the same layout, so that its rows are moved once,
  and the MERGE or the DELETE and INSERT that follow move none.
#}
{% macro stowage_layout() -%}
  {{ (config.get('meta') or {}).get('layout', '') }}
{%- endmacro %}

{# Takes the place of dbt-postgres's own macro. It does not enforce model contracts. #}
{% macro postgres__create_table_as(temporary, relation, sql) -%}
  {{ config.get('sql_header') or '' }}
  create {% if temporary %}temporary {% endif %}table {{ relation }} {{ stowage_layout() }} as (
    {{ sql }}
  );
{%- endmacro %}
