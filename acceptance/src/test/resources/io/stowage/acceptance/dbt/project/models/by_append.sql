{{ config(materialized='incremental', incremental_strategy='append', on_schema_change='append_new_columns', partitioned_by=var('by_id', none), sorted_by=var('order', none)) }}
select id, max(at) as at, sum(kg) as kg {% if var('day') > 1 %}, max(note) as note {% endif %}
from {{ ref('scans') }}
{% if is_incremental() %} where at > (select max(at) from {{ this }}) {% endif %}
group by id
