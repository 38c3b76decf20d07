{{ config(materialized='materialized_view', indexes=[{'columns': ['depot'], 'unique': true}, {'columns': ['kg'], 'type': 'hash'}]) }}
select depot, region, sum(kg) as kg from {{ ref('scans') }} left join {{ ref('depots') }} using (depot) group by 1, 2
