{{ config(materialized='view', event_time='at') }}
select id, at from {{ ref('scans') }}
