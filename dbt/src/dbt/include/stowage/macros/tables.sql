{# A table's layout, contract and indexes. #}

{% macro stowage_layout_clauses() -%}
  {%- set order = config.get('sorted_by') -%}
  {{ (config.get('meta') or {}).get('layout', '') }}
  {%- if config.get('partitioned_by') %} partitioned by {{ config.get('partitioned_by') }} {% endif %}
  {%- if config.get('subpartitioned_by') %} subpartitioned by ({{ config.get('subpartitioned_by') }}) {% endif %}
  {%- if order %} sorted by ({{ order if order is string else order | join(', ') }}) {% endif %}
{%- endmacro %}

{% macro stowage_contracted(query) %}
  {% if not config.get('contract').enforced %}
    {{ return(query) }}
  {% endif %}
  {% do get_assert_columns_equivalent(query) %}
  {{ return('select ' ~ adapter.contracted_columns(model) ~ ' from (\n' ~ query ~ '\n) as model_subq') }}
{% endmacro %}

{% macro stowage_constraints() %}
  {{ return(adapter.contracted_constraints(model) if config.get('contract').enforced else []) }}
{% endmacro %}

{# For incremental models and snapshots. The temporary table of new rows gets the layout too, so that merging them moves none. #}
{% macro stowage__create_table_as(temporary, relation, sql) -%}
  {% set query = stowage_contracted(sql) %}
  {{ config.get('sql_header') or '' }}
  create {% if temporary %}or replace temporary {% endif %}table {{ relation }} {{ stowage_layout_clauses() }} as (
    {{ query }}
  );
  {% for name, definition in ([] if temporary else stowage_constraints()) %}
    alter table {{ relation }} add {% if name %}constraint {{ name }} {% endif %}{{ definition }};
  {% endfor %}
{%- endmacro %}

{% macro stowage__get_create_index_sql(relation, index, name='') -%}
  create {% if index.get('unique') %}unique {% endif %}index {{ name }} on {{ relation }}
  {%- if index.get('type') %} using {{ index['type'] }}{% endif %} ({{ index['columns'] | join(', ') }})
{%- endmacro %}

{# The statement that adds each constraint and index, by a name that changes with its definition. #}
{% macro stowage_declared(relation) %}
  {% set declared = {} %}
  {% for given, definition in stowage_constraints() %}
    {% set name = (given or relation.identifier) ~ '_' ~ local_md5(relation ~ definition)[:8] %}
    {% do declared.update({name: 'alter table ' ~ relation ~ ' add constraint ' ~ adapter.quote(name) ~ ' ' ~ definition}) %}
  {% endfor %}
  {% for index in config.get('indexes') or [] %}
    {% set name = relation.identifier ~ '_' ~ local_md5(stowage__get_create_index_sql(relation, index))[:8] %}
    {% do declared.update({name: stowage__get_create_index_sql(relation, index, adapter.quote(name))}) %}
  {% endfor %}
  {{ return(declared) }}
{% endmacro %}

{# Whether each of the relation's constraints and indexes, by name, is a constraint. #}
{% macro stowage_present(relation) %}
  {% set query %}
    select c.relname::text, false as is_constraint
    from pg_catalog.pg_index i join pg_catalog.pg_class c on c.oid = i.indexrelid
    where i.indrelid = {{ stowage_oid_of(relation) }}
    union all
    select conname::text, true from pg_catalog.pg_constraint where conrelid = {{ stowage_oid_of(relation) }}
    order by 2
  {% endset %}
  {{ return(dict(run_query(query).rows | map('list'))) }}
{% endmacro %}

{% macro stowage_drop_undeclared(relation) %}
  {% set declared = stowage_declared(relation) %}
  {% for name, is_constraint in stowage_present(relation).items() if name not in declared %}
    {% do run_query('alter table ' ~ relation ~ ' drop constraint ' ~ adapter.quote(name) if is_constraint
                    else 'drop index ' ~ relation.incorporate(path={'identifier': name}).quote(identifier=true)) %}
  {% endfor %}
{% endmacro %}

{% macro stowage_add_declared(relation) %}
  {% set declared = stowage_declared(relation) %}
  {% set present = stowage_present(relation) if declared else {} %}
  {% for name, addition in declared.items() if name not in present %}
    {% do run_query(addition) %}
  {% endfor %}
{% endmacro %}

{% macro stowage__make_temp_relation(base_relation, suffix) %}
  {{ return(base_relation.incorporate(path={'database': none, 'schema': 'pg_temp', 'identifier': base_relation.identifier ~ suffix})) }}
{% endmacro %}

{# A column's type cannot be altered under a view, but its table can be replaced there. A clone copies no rows. #}
{% macro stowage__alter_column_type(relation, column_name, new_column_type) -%}
  {% set clone = make_temp_relation(relation, '__dbt_altered') %}
  {% call statement('alter_column_type') %}
    create temporary table {{ clone }} clone {{ relation }};
    alter table {{ clone }} alter column {{ adapter.quote(column_name) }} type {{ new_column_type }};
    create or replace table {{ relation }} clone {{ clone }};
    drop table {{ clone }}
  {% endcall %}
{%- endmacro %}
