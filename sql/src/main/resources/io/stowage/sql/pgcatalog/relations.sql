-- The relations of pg_catalog and information_schema that exist here, with PostgreSQL 16's columns.
-- PgCatalogTables and InformationSchemaTables give them rows. Most describe things that Stowage does
-- not have, such as indexes and triggers, and are empty; clients join them all the same.
-- Types that no client needs to tell apart are replaced: aclitem and pg_node_tree by text.

CREATE TABLE pg_catalog.pg_am (
  oid oid, amname name, amhandler regproc, amtype "char");

CREATE TABLE pg_catalog.pg_attrdef (
  oid oid, adrelid oid, adnum int2, adbin text);

CREATE TABLE pg_catalog.pg_attribute (
  attrelid oid, attname name, atttypid oid, attstattarget int4, attlen int2, attnum int2,
  attndims int4, attcacheoff int4, atttypmod int4, attbyval bool, attalign "char",
  attstorage "char", attcompression "char", attnotnull bool, atthasdef bool, atthasmissing bool,
  attidentity "char", attgenerated "char", attisdropped bool, attislocal bool, attinhcount int4,
  attcollation oid, attacl text[], attoptions text[], attfdwoptions text[], attmissingval text);

CREATE TABLE pg_catalog.pg_auth_members (
  roleid oid, member oid, grantor oid, admin_option bool, inherit_option bool, set_option bool);

CREATE TABLE pg_catalog.pg_class (
  oid oid, relname name, relnamespace oid, reltype oid, reloftype oid, relowner oid, relam oid,
  relfilenode oid, reltablespace oid, relpages int4, reltuples float8, relallvisible int4,
  reltoastrelid oid, relhasindex bool, relisshared bool, relpersistence "char", relkind "char",
  relnatts int2, relchecks int2, relhasrules bool, relhastriggers bool, relhassubclass bool,
  relrowsecurity bool, relforcerowsecurity bool, relispopulated bool, relreplident "char",
  relispartition bool, relrewrite oid, relfrozenxid oid, relminmxid oid, relacl text[],
  reloptions text[], relpartbound text);

CREATE TABLE pg_catalog.pg_collation (
  oid oid, collname name, collnamespace oid, collowner oid, collprovider "char",
  collisdeterministic bool, collencoding int4, collcollate text, collctype text,
  colliculocale text, collicurules text, collversion text);

CREATE TABLE pg_catalog.pg_constraint (
  oid oid, conname name, connamespace oid, contype "char", condeferrable bool, condeferred bool,
  convalidated bool, conrelid oid, contypid oid, conindid oid, conparentid oid, confrelid oid,
  confupdtype "char", confdeltype "char", confmatchtype "char", conislocal bool, coninhcount int4,
  connoinherit bool, conkey int2[], confkey int2[], conpfeqop oid[], conppeqop oid[],
  conffeqop oid[], confdelsetcols int2[], conexclop oid[], conbin text);

CREATE TABLE pg_catalog.pg_database (
  oid oid, datname name, datdba oid, encoding int4, datlocprovider "char", datistemplate bool,
  datallowconn bool, datconnlimit int4, datfrozenxid oid, datminmxid oid, dattablespace oid,
  datcollate text, datctype text, daticulocale text, daticurules text, datcollversion text,
  datacl text[]);

CREATE TABLE pg_catalog.pg_db_role_setting (
  setdatabase oid, setrole oid, setconfig text[]);

CREATE TABLE pg_catalog.pg_default_acl (
  oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype "char", defaclacl text[]);

CREATE TABLE pg_catalog.pg_depend (
  classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid, refobjsubid int4,
  deptype "char");

CREATE TABLE pg_catalog.pg_description (
  objoid oid, classoid oid, objsubid int4, description text);

CREATE TABLE pg_catalog.pg_enum (
  oid oid, enumtypid oid, enumsortorder float8, enumlabel name);

CREATE TABLE pg_catalog.pg_extension (
  oid oid, extname name, extowner oid, extnamespace oid, extrelocatable bool, extversion text,
  extconfig oid[], extcondition text[]);

CREATE TABLE pg_catalog.pg_foreign_server (
  oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text, srvversion text, srvacl text[],
  srvoptions text[]);

CREATE TABLE pg_catalog.pg_foreign_table (
  ftrelid oid, ftserver oid, ftoptions text[]);

CREATE TABLE pg_catalog.pg_index (
  indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool,
  indnullsnotdistinct bool, indisprimary bool, indisexclusion bool, indimmediate bool,
  indisclustered bool, indisvalid bool, indcheckxmin bool, indisready bool, indislive bool,
  indisreplident bool, indkey int2vector, indcollation oidvector, indclass oidvector, indoption int2vector,
  indexprs text, indpred text);

CREATE TABLE pg_catalog.pg_indexes (
  schemaname name, tablename name, indexname name, tablespace name, indexdef text);

CREATE TABLE pg_catalog.pg_inherits (
  inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool);

CREATE TABLE pg_catalog.pg_language (
  oid oid, lanname name, lanowner oid, lanispl bool, lanpltrusted bool, lanplcallfoid oid,
  laninline oid, lanvalidator oid, lanacl text[]);

CREATE TABLE pg_catalog.pg_matviews (
  schemaname name, matviewname name, matviewowner name, tablespace name, hasindexes bool,
  ispopulated bool, definition text);

CREATE TABLE pg_catalog.pg_namespace (
  oid oid, nspname name, nspowner oid, nspacl text[]);

CREATE TABLE pg_catalog.pg_opclass (
  oid oid, opcmethod oid, opcname name, opcnamespace oid, opcowner oid, opcfamily oid,
  opcintype oid, opcdefault bool, opckeytype oid);

CREATE TABLE pg_catalog.pg_partitioned_table (
  partrelid oid, partstrat "char", partnatts int2, partdefid oid, partattrs int2[],
  partclass oid[], partcollation oid[], partexprs text);

CREATE TABLE pg_catalog.pg_policy (
  oid oid, polname name, polrelid oid, polcmd "char", polpermissive bool, polroles oid[],
  polqual text, polwithcheck text);

CREATE TABLE pg_catalog.pg_proc (
  oid oid, proname name, pronamespace oid, proowner oid, prolang oid, procost float8,
  prorows float8, provariadic oid, prosupport regproc, prokind "char", prosecdef bool,
  proleakproof bool, proisstrict bool, proretset bool, provolatile "char", proparallel "char",
  pronargs int2, pronargdefaults int2, prorettype oid, proargtypes oidvector, proallargtypes oid[],
  proargmodes "char"[], proargnames text[], proargdefaults text, protrftypes oid[], prosrc text,
  probin text, prosqlbody text, proconfig text[], proacl text[]);

CREATE TABLE pg_catalog.pg_publication (
  oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, pubupdate bool,
  pubdelete bool, pubtruncate bool, pubviaroot bool);

CREATE TABLE pg_catalog.pg_publication_namespace (
  oid oid, pnpubid oid, pnnspid oid);

CREATE TABLE pg_catalog.pg_publication_rel (
  oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2[]);

CREATE TABLE pg_catalog.pg_range (
  rngtypid oid, rngsubtype oid, rngmultitypid oid, rngcollation oid, rngsubopc oid,
  rngcanonical regproc, rngsubdiff regproc);

CREATE TABLE pg_catalog.pg_rewrite (
  oid oid, rulename name, ev_class oid, ev_type "char", ev_enabled "char", is_instead bool,
  ev_qual text, ev_action text);

CREATE TABLE pg_catalog.pg_roles (
  rolname name, rolsuper bool, rolinherit bool, rolcreaterole bool, rolcreatedb bool,
  rolcanlogin bool, rolreplication bool, rolconnlimit int4, rolpassword text,
  rolvaliduntil timestamp, rolbypassrls bool, rolconfig text[], oid oid);

CREATE TABLE pg_catalog.pg_sequence (
  seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8,
  seqcache int8, seqcycle bool);

CREATE TABLE pg_catalog.pg_sequences (
  schemaname name, sequencename name, sequenceowner name, data_type regtype, start_value int8,
  min_value int8, max_value int8, increment_by int8, cycle bool, cache_size int8, last_value int8);

CREATE TABLE pg_catalog.pg_settings (
  name text, setting text, unit text, category text, short_desc text, extra_desc text,
  context text, vartype text, source text, min_val text, max_val text, enumvals text[],
  boot_val text, reset_val text, sourcefile text, sourceline int4, pending_restart bool);

CREATE TABLE pg_catalog.pg_shdescription (
  objoid oid, classoid oid, description text);

CREATE TABLE pg_catalog.pg_stat_activity (
  datid oid, datname name, pid int4, usesysid oid, usename name, backend_type text);

CREATE TABLE pg_catalog.pg_statistic_ext (
  oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid, stxstattarget int4,
  stxkeys int2[], stxkind "char"[], stxexprs text);

CREATE TABLE pg_catalog.pg_tables (
  schemaname name, tablename name, tableowner name, tablespace name, hasindexes bool,
  hasrules bool, hastriggers bool, rowsecurity bool);

CREATE TABLE pg_catalog.pg_tablespace (
  oid oid, spcname name, spcowner oid, spcacl text[], spcoptions text[]);

CREATE TABLE pg_catalog.pg_trigger (
  oid oid, tgrelid oid, tgparentid oid, tgname name, tgfoid oid, tgtype int2, tgenabled "char",
  tgisinternal bool, tgconstrrelid oid, tgconstrindid oid, tgconstraint oid, tgdeferrable bool,
  tginitdeferred bool, tgnargs int2, tgattr int2[], tgargs text, tgqual text, tgoldtable name,
  tgnewtable name);

CREATE TABLE pg_catalog.pg_type (
  oid oid, typname name, typnamespace oid, typowner oid, typlen int2, typbyval bool,
  typtype "char", typcategory "char", typispreferred bool, typisdefined bool, typdelim "char",
  typrelid oid, typsubscript regproc, typelem oid, typarray oid, typinput regproc,
  typoutput regproc, typreceive regproc, typsend regproc, typmodin regproc, typmodout regproc,
  typanalyze regproc, typalign "char", typstorage "char", typnotnull bool, typbasetype oid,
  typtypmod int4, typndims int4, typcollation oid, typdefaultbin text, typdefault text,
  typacl text[]);

CREATE TABLE pg_catalog.pg_user (
  usename name, usesysid oid, usecreatedb bool, usesuper bool, userepl bool, usebypassrls bool,
  passwd text, valuntil timestamp, useconfig text[]);

CREATE TABLE pg_catalog.pg_views (
  schemaname name, viewname name, viewowner name, definition text);

CREATE TABLE information_schema.check_constraints (
  constraint_catalog name, constraint_schema name, constraint_name name, check_clause text);

CREATE TABLE information_schema.columns (
  table_catalog name, table_schema name, table_name name, column_name name, ordinal_position int4,
  column_default text, is_nullable text, data_type text, character_maximum_length int4,
  character_octet_length int4, numeric_precision int4, numeric_precision_radix int4,
  numeric_scale int4, datetime_precision int4, interval_type text, interval_precision int4,
  character_set_catalog name, character_set_schema name, character_set_name name,
  collation_catalog name, collation_schema name, collation_name name, domain_catalog name,
  domain_schema name, domain_name name, udt_catalog name, udt_schema name, udt_name name,
  scope_catalog name, scope_schema name, scope_name name, maximum_cardinality int4,
  dtd_identifier name, is_self_referencing text, is_identity text, identity_generation text,
  identity_start text, identity_increment text, identity_maximum text, identity_minimum text,
  identity_cycle text, is_generated text, generation_expression text, is_updatable text);

CREATE TABLE information_schema.constraint_column_usage (
  table_catalog name, table_schema name, table_name name, column_name name,
  constraint_catalog name, constraint_schema name, constraint_name name);

CREATE TABLE information_schema.key_column_usage (
  constraint_catalog name, constraint_schema name, constraint_name name, table_catalog name,
  table_schema name, table_name name, column_name name, ordinal_position int4,
  position_in_unique_constraint int4);

CREATE TABLE information_schema.referential_constraints (
  constraint_catalog name, constraint_schema name, constraint_name name,
  unique_constraint_catalog name, unique_constraint_schema name, unique_constraint_name name,
  match_option text, update_rule text, delete_rule text);

CREATE TABLE information_schema.role_table_grants (
  grantor name, grantee name, table_catalog name, table_schema name, table_name name,
  privilege_type text, is_grantable text, with_hierarchy text);

CREATE TABLE information_schema.routines (
  specific_catalog name, specific_schema name, specific_name name, routine_catalog name,
  routine_schema name, routine_name name, routine_type text, data_type text);

CREATE TABLE information_schema.schemata (
  catalog_name name, schema_name name, schema_owner name, default_character_set_catalog name,
  default_character_set_schema name, default_character_set_name name, sql_path text);

CREATE TABLE information_schema.sequences (
  sequence_catalog name, sequence_schema name, sequence_name name, data_type text,
  numeric_precision int4, numeric_precision_radix int4, numeric_scale int4, start_value text,
  minimum_value text, maximum_value text, increment text, cycle_option text);

CREATE TABLE information_schema.table_constraints (
  constraint_catalog name, constraint_schema name, constraint_name name, table_catalog name,
  table_schema name, table_name name, constraint_type text, is_deferrable text,
  initially_deferred text, enforced text, nulls_distinct text);

CREATE TABLE information_schema.table_privileges (
  grantor name, grantee name, table_catalog name, table_schema name, table_name name,
  privilege_type text, is_grantable text, with_hierarchy text);

CREATE TABLE information_schema.tables (
  table_catalog name, table_schema name, table_name name, table_type text,
  self_referencing_column_name name, reference_generation text, user_defined_type_catalog name,
  user_defined_type_schema name, user_defined_type_name name, is_insertable_into text,
  is_typed text, commit_action text);

CREATE TABLE information_schema.views (
  table_catalog name, table_schema name, table_name name, view_definition text, check_option text,
  is_updatable text, is_insertable_into text, is_trigger_updatable text,
  is_trigger_deletable text, is_trigger_insertable_into text);
