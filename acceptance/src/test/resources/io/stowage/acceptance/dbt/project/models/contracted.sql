{{ config(materialized='table', partitioned_by=var('by_id', none), sorted_by=var('order', none)) }}
select max(note) as note, id, sum(kg) as kg, min(depot) as depot from {{ ref('scans') }} group by id
{% if var('repeats_key', false) %} union all select 'x', 1, 1, 1 {% endif %}
