{{ config(materialized='table', partitioned_by=var('by_id', none), sorted_by=var('order', none)) }}
select id, count(*) as scans, sum(kg) as kg from {{ ref('scans') }} group by id
