{# A model's grants. #}

{# What dbt's own materializations replace is a new table, with only its default privileges. #}
{% macro stowage__copy_grants() %}
  {{ return(false) }}
{% endmacro %}

{# Whoever gave them. A privilege that its grantee has on ALL TABLES cannot be revoked on one of them. #}
{% macro stowage__get_show_grant_sql(relation) %}
  select grantee, privilege as privilege_type from system.grants where table_name = {{ stowage_listed_name(relation) }}
  {% if stowage_stored_name(relation, 'schema') == 'public' %}
    except select grantee, privilege from system.grants where table_name is null
  {% endif %}
{% endmacro %}

{% macro stowage__get_revoke_sql(relation, privilege, grantees) %}
  revoke {{ privilege }} on {{ relation }} from
  {% for name in grantees %}{{ 'public' if name | lower == 'public' else adapter.quote(name | replace('"', '""')) }}{{ ', ' if not loop.last }}{% endfor %}
{% endmacro %}

{# Leaves a relation that was replaced in place with the grants that a new one would get. #}
{% macro stowage_reset_grants(relation) %}
  {% set defaults %}
    select unnest(d.defaclacl) from pg_catalog.pg_default_acl d
      left join pg_catalog.pg_namespace n on n.oid = d.defaclnamespace
    where d.defaclobjtype = 'r' and pg_get_userbyid(d.defaclrole) = current_user
      and (d.defaclnamespace = 0 or n.nspname = {{ stowage_literal(stowage_stored_name(relation, 'schema')) }})
  {% endset %}
  {% set grants = adapter.with_default_grants(config.get('grants') or {}, run_query(defaults).rows | map('first') | list) %}
  {% do apply_grants(relation, grants, should_revoke=true) %}
{% endmacro %}
