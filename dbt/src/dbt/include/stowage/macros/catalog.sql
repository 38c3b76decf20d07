{# What dbt reads from the catalogs, and its comments. #}

{% macro stowage_literal(text) -%}
  '{{ text | replace("'", "''") }}'
{%- endmacro %}

{% macro stowage_oid_of(relation) -%}
  to_regclass({{ stowage_literal(relation.include(database=false) | string) }})
{%- endmacro %}

{# The relation's `schema` or `identifier` as the catalogs have it. SQL folds one that is not quoted. #}
{% macro stowage_stored_name(relation, part) %}
  {{ return(relation.path[part] if relation.quote_policy[part] else relation.path[part] | lower) }}
{% endmacro %}

{# The relation's name in system tables, which has no quotes, and no schema if that is `public`. #}
{% macro stowage_listed_name(relation) -%}
  {%- set schema, name = stowage_stored_name(relation, 'schema'), stowage_stored_name(relation, 'identifier') -%}
  {{ stowage_literal(name if schema == 'public' else schema ~ '.' ~ name) }}
{%- endmacro %}

{# The listed names of what a view reads. That of a function ends in `()`. #}
{% macro stowage_inputs_of(view) %}
  {% set query = 'select input from system.view_inputs where view_name = ' ~ stowage_listed_name(view) %}
  {{ return(run_query(query).rows | map('first') | sort) }}
{% endmacro %}

{#
  Rows that change if one of these listed names comes to mean another object, or that object gets other columns.
  A table's layout version also tells of a column that was renamed and has got its name back by a replacement.
#}
{% macro stowage_identities_of(names) %}
  {% if not names %}{{ return([]) }}{% endif %}
  {% set objects %}
    {% for name in names %}
      {% set schema, local = name.split('.') if '.' in name else ('public', name) %}
      select {{ stowage_literal(name) }}, o.oid::bigint, a.attnum, a.attname, format_type(a.atttypid, a.atttypmod)
      from pg_catalog.pg_namespace n
        {% if name.endswith('()') %}
          join pg_catalog.pg_proc o on o.pronamespace = n.oid and o.proname = {{ stowage_literal(local[:-2]) }}
        {% else %}
          join pg_catalog.pg_class o on o.relnamespace = n.oid and o.relname = {{ stowage_literal(local) }}
        {% endif %}
        left join pg_catalog.pg_attribute a on a.attrelid = o.oid and a.attnum > 0 and not a.attisdropped
      where n.nspname = {{ stowage_literal(schema) }}
      {{ 'order by 1, 3' if loop.last else 'union all' }}
    {% endfor %}
  {% endset %}
  {% set versions %}
    select name, layout_version from system.tables
    where name in ({% for name in names %}{{ stowage_literal(name) }}{{ ', ' if not loop.last }}{% endfor %}) order by 1
  {% endset %}
  {{ return(run_query(objects).rows | map('list') | list + run_query(versions).rows | map('list') | list) }}
{% endmacro %}

{% macro stowage_kind_of(class) -%}
  case {{ class }}.relkind when 'v' then 'view' when 'm' then 'materialized_view' else 'table' end
{%- endmacro %}

{% macro stowage__create_schema(relation) -%}
  {% call statement('create_schema') %}
    create schema if not exists {{ relation.without_identifier().include(database=false) }}
  {% endcall %}
{%- endmacro %}

{% macro stowage__drop_schema(relation) -%}
  {% call statement('drop_schema') %}
    drop schema if exists {{ relation.without_identifier().include(database=false) }} cascade
  {% endcall %}
{%- endmacro %}

{% macro stowage__list_schemas(database) %}
  {{ return(run_query('select nspname from pg_catalog.pg_namespace')) }}
{% endmacro %}

{% macro stowage__check_schema_exists(information_schema, schema) %}
  {{ return(run_query('select count(*) from pg_catalog.pg_namespace where nspname = ' ~ stowage_literal(schema))) }}
{% endmacro %}

{% macro stowage__list_relations_without_caching(schema_relation) %}
  {% set query %}
    select current_database(), c.relname, n.nspname, {{ stowage_kind_of('c') }} as kind
    from pg_catalog.pg_class c join pg_catalog.pg_namespace n on n.oid = c.relnamespace
    where c.relkind in ('r', 'v', 'm') and n.nspname = {{ stowage_literal(stowage_stored_name(schema_relation, 'schema')) }}
  {% endset %}
  {{ return(run_query(query)) }}
{% endmacro %}

{% macro stowage__get_columns_in_relation(relation) %}
  {% set query %}
    select attname, format_type(atttypid, atttypmod) from pg_catalog.pg_attribute
    where attrelid = {{ stowage_oid_of(relation) }} and attnum > 0 and not attisdropped
    order by attnum
  {% endset %}
  {{ return(sql_convert_columns_in_relation(run_query(query))) }}
{% endmacro %}

{% macro stowage__get_catalog(information_schema, schemas) %}
  {% set query %}
    select current_database() as table_database, n.nspname as table_schema, c.relname as table_name,
           case c.relkind when 'v' then 'VIEW' when 'm' then 'MATERIALIZED VIEW' else 'BASE TABLE' end as table_type,
           obj_description(c.oid, 'pg_class') as table_comment, pg_get_userbyid(c.relowner) as table_owner,
           a.attname as column_name, a.attnum as column_index, format_type(a.atttypid, a.atttypmod) as column_type,
           col_description(c.oid, a.attnum) as column_comment
    from pg_catalog.pg_class c
      join pg_catalog.pg_namespace n on n.oid = c.relnamespace
      join pg_catalog.pg_attribute a on a.attrelid = c.oid
    where c.relkind in ('r', 'v', 'm') and a.attnum > 0 and not a.attisdropped
      and lower(n.nspname) in ({% for schema in schemas %}{{ stowage_literal(schema | lower) }}{{ ', ' if not loop.last }}{% endfor %})
    order by 2, 3, 8
  {% endset %}
  {{ return(run_query(query)) }}
{% endmacro %}

{% macro stowage__alter_relation_comment(relation, comment) %}
  comment on {{ relation.type | replace('_', ' ') }} {{ relation }} is {{ stowage_literal(comment) }}
{% endmacro %}

{% macro stowage__alter_column_comment(relation, columns) %}
  {% for column in adapter.get_columns_in_relation(relation) %}
    {% set documented = columns.get(column.name) or {} %}
    comment on column {{ relation }}.{{ column.quoted }} is {{ stowage_literal(documented.get('description', '')) }};
  {% endfor %}
{% endmacro %}
