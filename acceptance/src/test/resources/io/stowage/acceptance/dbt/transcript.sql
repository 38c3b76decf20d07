-- The statements that dbt-postgres 1.11 sends, written out by hand from its macros. dbt itself was not run.
-- Each paragraph is one message. A layout comment is what dbt/macros/stowage_layout.sql would put in its place.

-- The first run starts, and loads a seed.

select 1 as id

BEGIN

create schema if not exists "analytics"

COMMIT

select count(*) from pg_namespace where nspname = 'analytics'

select 'stowage' as database, tablename as name, schemaname as schema, 'table' as type from pg_tables where schemaname ilike 'analytics'
union all
select 'stowage' as database, viewname as name, schemaname as schema, 'view' as type from pg_views where schemaname ilike 'analytics'
union all
select 'stowage' as database, matviewname as name, schemaname as schema, 'materialized_view' as type from pg_matviews where schemaname ilike 'analytics'

BEGIN

create table "stowage"."analytics"."raw_orders" ("id" integer, "depot" text, "weight" float8, "day" date, "updated_at" timestamp without time zone)

insert into "stowage"."analytics"."raw_orders" ("id", "depot", "weight", "day", "updated_at") values
(1, 'Oslo', 1.5, '2024-01-01'::date, '2024-01-01T08:00:00'::timestamp),
(2, 'Oslo', 2.25, '2024-01-01'::date, '2024-01-01T08:00:00'::timestamp),
(3, 'Riga', null, '2024-01-01'::date, '2024-01-01T08:00:00'::timestamp),
(4, null, 4.0, '2024-01-01'::date, '2024-01-01T08:00:00'::timestamp)

COMMIT

-- A view, a table that reads it, with documentation and grants, and a view of that table.

BEGIN

create view "stowage"."analytics"."stg_orders__dbt_tmp" as (
  select id, depot, weight, day from "stowage"."analytics"."raw_orders"
);

alter table "stowage"."analytics"."stg_orders__dbt_tmp" rename to "stg_orders"

COMMIT

drop view if exists "stowage"."analytics"."stg_orders__dbt_backup" cascade

select * from "stowage"."analytics"."stg_orders"

BEGIN

create table "stowage"."analytics"."depots__dbt_tmp" /* layout: PARTITIONED BY HASH (depot) */ as (
  select depot, count(*) as orders, sum(weight) as weight from "stowage"."analytics"."stg_orders" group by 1
);

alter table "stowage"."analytics"."depots__dbt_tmp" rename to "depots"

grant select on "stowage"."analytics"."depots" to public;

comment on table "stowage"."analytics"."depots" is $dbt_comment_literal_block$One row for each depot$dbt_comment_literal_block$;

comment on column "stowage"."analytics"."depots".orders is $dbt_comment_literal_block$How many$dbt_comment_literal_block$;

COMMIT

drop table if exists "stowage"."analytics"."depots__dbt_backup" cascade

select * from "stowage"."analytics"."depots"

select 'stowage' as database, tablename as name, schemaname as schema, 'table' as type from pg_tables where schemaname ilike 'analytics'
union all
select 'stowage' as database, viewname as name, schemaname as schema, 'view' as type from pg_views where schemaname ilike 'analytics'
union all
select 'stowage' as database, matviewname as name, schemaname as schema, 'materialized_view' as type from pg_matviews where schemaname ilike 'analytics'

BEGIN

create view "stowage"."analytics"."busy_depots__dbt_tmp" as (
  select * from "stowage"."analytics"."depots" where orders > 1
);

alter table "stowage"."analytics"."busy_depots__dbt_tmp" rename to "busy_depots"

COMMIT

drop view if exists "stowage"."analytics"."busy_depots__dbt_backup" cascade

select * from "stowage"."analytics"."busy_depots"

-- The first run of an incremental model makes a table.

BEGIN

create table "stowage"."analytics"."appended" /* layout: PARTITIONED BY HASH (id) SORTED BY (id) */ as (
  select * from "stowage"."analytics"."stg_orders"
);

COMMIT

BEGIN

create table "stowage"."analytics"."replaced" /* layout: PARTITIONED BY HASH (id) SORTED BY (id) */ as (
  select * from "stowage"."analytics"."stg_orders"
);

COMMIT

BEGIN

create table "stowage"."analytics"."merged" /* layout: PARTITIONED BY HASH (id) SORTED BY (id) */ as (
  select * from "stowage"."analytics"."stg_orders"
);

COMMIT

BEGIN

create table "stowage"."analytics"."reshaped" /* layout: PARTITIONED BY HASH (id) SORTED BY (id) */ as (
  select * from "stowage"."analytics"."stg_orders"
);

COMMIT

-- So does that of a snapshot.

BEGIN

create table "stowage"."analytics"."orders_snapshot" as (
  select *, md5(coalesce(cast(id as varchar), '') || '|' || coalesce(cast(updated_at as varchar), '')) as dbt_scd_id,
    updated_at as dbt_updated_at, updated_at as dbt_valid_from, coalesce(nullif(updated_at, updated_at), null) as dbt_valid_to
  from (select id, depot, updated_at from "stowage"."analytics"."raw_orders") sbq
);

COMMIT

select id, depot, dbt_scd_id, dbt_valid_from::text, dbt_valid_to::text from "stowage"."analytics"."orders_snapshot"

-- The second run has another seed. Dropping the backup of a table drops the views that had followed it.

BEGIN

truncate table "stowage"."analytics"."raw_orders"

insert into "stowage"."analytics"."raw_orders" ("id", "depot", "weight", "day", "updated_at") values
(1, 'Oslo', 1.5, '2024-01-01'::date, '2024-01-01T08:00:00'::timestamp),
(2, 'Riga', 9.0, '2024-01-02'::date, '2024-01-02T08:00:00'::timestamp),
(3, 'Riga', 3.0, '2024-01-02'::date, '2024-01-02T08:00:00'::timestamp),
(5, 'Kiel', 0.5, '2024-01-02'::date, '2024-01-02T08:00:00'::timestamp)

COMMIT

-- A view, a table that reads it, with documentation and grants, and a view of that table.

BEGIN

create view "stowage"."analytics"."stg_orders__dbt_tmp" as (
  select id, depot, weight, day from "stowage"."analytics"."raw_orders"
);

alter table "stowage"."analytics"."stg_orders" rename to "stg_orders__dbt_backup"

alter table "stowage"."analytics"."stg_orders__dbt_tmp" rename to "stg_orders"

COMMIT

drop view if exists "stowage"."analytics"."stg_orders__dbt_backup" cascade

select * from "stowage"."analytics"."stg_orders"

BEGIN

create table "stowage"."analytics"."depots__dbt_tmp" /* layout: PARTITIONED BY HASH (depot) */ as (
  select depot, count(*) as orders, sum(weight) as weight from "stowage"."analytics"."stg_orders" group by 1
);

alter table "stowage"."analytics"."depots" rename to "depots__dbt_backup"

alter table "stowage"."analytics"."depots__dbt_tmp" rename to "depots"

grant select on "stowage"."analytics"."depots" to public;

comment on table "stowage"."analytics"."depots" is $dbt_comment_literal_block$One row for each depot$dbt_comment_literal_block$;

comment on column "stowage"."analytics"."depots".orders is $dbt_comment_literal_block$How many$dbt_comment_literal_block$;

COMMIT

drop table if exists "stowage"."analytics"."depots__dbt_backup" cascade

select * from "stowage"."analytics"."depots"

select 'stowage' as database, tablename as name, schemaname as schema, 'table' as type from pg_tables where schemaname ilike 'analytics'
union all
select 'stowage' as database, viewname as name, schemaname as schema, 'view' as type from pg_views where schemaname ilike 'analytics'
union all
select 'stowage' as database, matviewname as name, schemaname as schema, 'materialized_view' as type from pg_matviews where schemaname ilike 'analytics'

BEGIN

create view "stowage"."analytics"."busy_depots__dbt_tmp" as (
  select * from "stowage"."analytics"."depots" where orders > 1
);

alter table "stowage"."analytics"."busy_depots__dbt_tmp" rename to "busy_depots"

COMMIT

drop view if exists "stowage"."analytics"."busy_depots__dbt_backup" cascade

select * from "stowage"."analytics"."busy_depots"

-- The strategy append.

create temporary table "appended__dbt_tmp083015" /* layout: PARTITIONED BY HASH (id) SORTED BY (id) */ as (
  select * from "stowage"."analytics"."stg_orders" where day > (select max(day) from "stowage"."analytics"."appended")
);

BEGIN

select column_name, data_type from INFORMATION_SCHEMA.columns
where table_name = 'appended__dbt_tmp083015' order by ordinal_position

select column_name, data_type from "stowage".INFORMATION_SCHEMA.columns
where table_name = 'appended' and table_schema = 'analytics' order by ordinal_position

insert into "stowage"."analytics"."appended" ("id", "depot", "weight", "day")
(select "id", "depot", "weight", "day" from "appended__dbt_tmp083015")

COMMIT

select * from "stowage"."analytics"."appended"

-- The strategy delete+insert.

create temporary table "replaced__dbt_tmp083015" /* layout: PARTITIONED BY HASH (id) SORTED BY (id) */ as (
  select * from "stowage"."analytics"."stg_orders" where day > (select max(day) from "stowage"."analytics"."replaced")
);

BEGIN

select column_name, data_type from INFORMATION_SCHEMA.columns
where table_name = 'replaced__dbt_tmp083015' order by ordinal_position

select column_name, data_type from "stowage".INFORMATION_SCHEMA.columns
where table_name = 'replaced' and table_schema = 'analytics' order by ordinal_position

delete from "stowage"."analytics"."replaced" as DBT_INTERNAL_DEST
where (id) in (select distinct id from "replaced__dbt_tmp083015" as DBT_INTERNAL_SOURCE);
insert into "stowage"."analytics"."replaced" ("id", "depot", "weight", "day")
(select "id", "depot", "weight", "day" from "replaced__dbt_tmp083015")

COMMIT

select * from "stowage"."analytics"."replaced"

-- The strategy merge.

create temporary table "merged__dbt_tmp083015" /* layout: PARTITIONED BY HASH (id) SORTED BY (id) */ as (
  select * from "stowage"."analytics"."stg_orders" where day > (select max(day) from "stowage"."analytics"."merged")
);

BEGIN

select column_name, data_type from INFORMATION_SCHEMA.columns
where table_name = 'merged__dbt_tmp083015' order by ordinal_position

select column_name, data_type from "stowage".INFORMATION_SCHEMA.columns
where table_name = 'merged' and table_schema = 'analytics' order by ordinal_position

merge into "stowage"."analytics"."merged" as DBT_INTERNAL_DEST
using "merged__dbt_tmp083015" as DBT_INTERNAL_SOURCE
on ((DBT_INTERNAL_SOURCE.id = DBT_INTERNAL_DEST.id))
when matched then update set "id" = DBT_INTERNAL_SOURCE."id", "depot" = DBT_INTERNAL_SOURCE."depot", "weight" = DBT_INTERNAL_SOURCE."weight", "day" = DBT_INTERNAL_SOURCE."day"
when not matched then insert ("id", "depot", "weight", "day") values ("id", "depot", "weight", "day")

COMMIT

select * from "stowage"."analytics"."merged"

-- A change of schema that adds a column, drops one and changes the type of one.

create temporary table "reshaped__dbt_tmp083015" /* layout: PARTITIONED BY HASH (id) SORTED BY (id) */ as (
  select id, weight::text as weight, day, weight > 1 as heavy from "stowage"."analytics"."stg_orders" where day > (select max(day) from "stowage"."analytics"."reshaped")
);

BEGIN

select column_name, data_type from INFORMATION_SCHEMA.columns
where table_name = 'reshaped__dbt_tmp083015' order by ordinal_position

select column_name, data_type from "stowage".INFORMATION_SCHEMA.columns
where table_name = 'reshaped' and table_schema = 'analytics' order by ordinal_position

alter table "stowage"."analytics"."reshaped" add column "heavy" boolean, drop column "depot"

alter table "stowage"."analytics"."reshaped" add column "weight__dbt_alter" text;
update "stowage"."analytics"."reshaped" set "weight__dbt_alter" = "weight";
alter table "stowage"."analytics"."reshaped" drop column "weight" cascade;
alter table "stowage"."analytics"."reshaped" rename column "weight__dbt_alter" to "weight"

select column_name, data_type from "stowage".INFORMATION_SCHEMA.columns
where table_name = 'reshaped' and table_schema = 'analytics' order by ordinal_position

insert into "stowage"."analytics"."reshaped" ("id", "weight", "day", "heavy")
(select "id", "weight", "day", "heavy" from "reshaped__dbt_tmp083015")

COMMIT

select * from "stowage"."analytics"."reshaped"

-- The snapshot closes the rows that have changed, and adds their successors.

BEGIN

select column_name, data_type from "stowage".INFORMATION_SCHEMA.columns
where table_name = 'orders_snapshot' and table_schema = 'analytics' order by ordinal_position

create temporary table "orders_snapshot__dbt_tmp083015" as (
  with snapshot_query as (select id, depot, updated_at from "stowage"."analytics"."raw_orders"),
  snapshotted_data as (select *, id as dbt_unique_key from "stowage"."analytics"."orders_snapshot" where dbt_valid_to is null),
  insertions_source_data as (
    select *, id as dbt_unique_key, updated_at as dbt_updated_at, updated_at as dbt_valid_from,
      coalesce(nullif(updated_at, updated_at), null) as dbt_valid_to, md5(coalesce(cast(id as varchar), '') || '|' || coalesce(cast(updated_at as varchar), '')) as dbt_scd_id
    from snapshot_query),
  updates_source_data as (
    select *, id as dbt_unique_key, updated_at as dbt_updated_at, updated_at as dbt_valid_from, updated_at as dbt_valid_to
    from snapshot_query),
  insertions as (
    select 'insert' as dbt_change_type, source_data.*
    from insertions_source_data as source_data
    left outer join snapshotted_data on snapshotted_data.dbt_unique_key = source_data.dbt_unique_key
    where snapshotted_data.dbt_unique_key is null
      or (snapshotted_data.dbt_unique_key is not null and (snapshotted_data.dbt_valid_from < source_data.updated_at))),
  updates as (
    select 'update' as dbt_change_type, source_data.*, snapshotted_data.dbt_scd_id
    from updates_source_data as source_data
    join snapshotted_data on snapshotted_data.dbt_unique_key = source_data.dbt_unique_key
    where (snapshotted_data.dbt_valid_from < source_data.updated_at))
  select * from insertions union all select * from updates
);

select column_name, data_type from INFORMATION_SCHEMA.columns
where table_name = 'orders_snapshot__dbt_tmp083015' order by ordinal_position

update "stowage"."analytics"."orders_snapshot"
set dbt_valid_to = DBT_INTERNAL_SOURCE.dbt_valid_to
from "orders_snapshot__dbt_tmp083015" as DBT_INTERNAL_SOURCE
where DBT_INTERNAL_SOURCE.dbt_scd_id::text = "stowage"."analytics"."orders_snapshot".dbt_scd_id::text
  and DBT_INTERNAL_SOURCE.dbt_change_type::text in ('update'::text, 'delete'::text)
  and "stowage"."analytics"."orders_snapshot".dbt_valid_to is null;
insert into "stowage"."analytics"."orders_snapshot" ("id", "depot", "updated_at", "dbt_updated_at", "dbt_valid_from", "dbt_valid_to", "dbt_scd_id")
select DBT_INTERNAL_SOURCE."id", DBT_INTERNAL_SOURCE."depot", DBT_INTERNAL_SOURCE."updated_at", DBT_INTERNAL_SOURCE."dbt_updated_at", DBT_INTERNAL_SOURCE."dbt_valid_from", DBT_INTERNAL_SOURCE."dbt_valid_to", DBT_INTERNAL_SOURCE."dbt_scd_id"
from "orders_snapshot__dbt_tmp083015" as DBT_INTERNAL_SOURCE
where DBT_INTERNAL_SOURCE.dbt_change_type::text = 'insert'::text;

COMMIT

drop table if exists "orders_snapshot__dbt_tmp083015" cascade

select id, depot, dbt_scd_id, dbt_valid_from::text, dbt_valid_to::text from "stowage"."analytics"."orders_snapshot"

-- A model that fails halfway leaves its table as it was.

BEGIN

alter table "stowage"."analytics"."depots" rename to "depots__dbt_backup"

delete from "stowage"."analytics"."merged"

select id / 0 from "stowage"."analytics"."raw_orders"

select 1

ROLLBACK

select * from "stowage"."analytics"."busy_depots"

select * from "stowage"."analytics"."merged"

select 'stowage' as database, tablename as name, schemaname as schema, 'table' as type from pg_tables where schemaname ilike 'analytics'
union all
select 'stowage' as database, viewname as name, schemaname as schema, 'view' as type from pg_views where schemaname ilike 'analytics'
union all
select 'stowage' as database, matviewname as name, schemaname as schema, 'materialized_view' as type from pg_matviews where schemaname ilike 'analytics'
