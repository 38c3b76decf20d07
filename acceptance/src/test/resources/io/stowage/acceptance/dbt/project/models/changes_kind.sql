{{ config(materialized='table' if var('day') == 1 else 'view') }}
select {{ dbt.datediff("'2023-12-30 23:59'", 'max(at)', 'week') }} as weeks,
       {{ dbt.datediff("'2023-12-31'", 'max(at)', 'quarter') }} as quarters,
       {{ dbt.dateadd('quarter', 1, 'max(at)') }} as later,
       {{ dbt.listagg('distinct note', "'+'", 'order by note', 2) }} as notes
from {{ ref('scans') }}
