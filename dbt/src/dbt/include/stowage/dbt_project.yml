config-version: 2
name: dbt_stowage
version: "1.0"
macro-paths: [macros]
