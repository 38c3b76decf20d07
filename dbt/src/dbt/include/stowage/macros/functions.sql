{# The functions that dbt and its packages write differently for each database. #}

{% macro stowage__current_timestamp() -%}
  now()
{%- endmacro %}

{% macro stowage__snapshot_get_time() -%}
  now()::timestamp
{%- endmacro %}

{% macro stowage__snapshot_string_as_time(timestamp) -%}
  '{{ timestamp }}'::timestamp
{%- endmacro %}

{% macro stowage__any_value(expression) -%}
  min({{ expression }})
{%- endmacro %}

{% macro stowage__dateadd(datepart, interval, from_date_or_timestamp) -%}
  ({{ from_date_or_timestamp }} + interval '{{ '3 months' if datepart == 'quarter' else '1 ' ~ datepart }}' * ({{ interval }}))
{%- endmacro %}

{# How many boundaries of the part lie between two times. A week begins on Sunday. #}
{% macro stowage__datediff(first_date, second_date, datepart) -%}
  {%- set months = {'year': 12, 'quarter': 3, 'month': 1}.get(datepart) -%}
  {%- set seconds = {'week': 604800, 'day': 86400, 'hour': 3600, 'minute': 60, 'second': 1, 'millisecond': '0.001', 'microsecond': '0.000001'}.get(datepart) -%}
  {%- do exceptions.raise_compiler_error('datediff has no part ' ~ datepart) if not (months or seconds) -%}
  (
  {%- for time in [second_date, first_date] -%}
    {%- if months -%}
      floor((extract(year from ({{ time }})::timestamp) * 12 + extract(month from ({{ time }})::timestamp) - 1) / {{ months }})
    {%- else -%}
      floor(extract(epoch from ({{ time }})::timestamp + interval '4 days') / {{ seconds }})
    {%- endif -%}
    {{ ' - ' if loop.first }}
  {%- endfor -%}
  )::bigint
{%- endmacro %}

{% macro stowage__listagg(measure, delimiter_text, order_by_clause, limit_num) -%}
  {%- if limit_num -%}
    array_to_string((array_agg({{ measure }} {{ order_by_clause or '' }}))[1:{{ limit_num }}], {{ delimiter_text }})
  {%- else -%}
    string_agg({{ measure }}, {{ delimiter_text }} {{ order_by_clause or '' }})
  {%- endif -%}
{%- endmacro %}

{% macro stowage__safe_cast(field, type) -%}
  try_cast({{ field }} as {{ type }})
{%- endmacro %}
