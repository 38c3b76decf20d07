{{ config(materialized='view') }}
select * from raw.scans
