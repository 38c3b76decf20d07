-- Copies PostgreSQL's = operators into the schema "opaque". The copies call the same functions and can be hashed, as a
-- FULL JOIN needs, and are in a B-tree family, as a comparison of rows needs. But they are not declared with MERGES, so the
-- planner concludes nothing about order from them.
CREATE SCHEMA opaque;
CREATE OPERATOR FAMILY opaque.equality USING hash;
CREATE OPERATOR FAMILY opaque.equality USING btree;

DO $$
DECLARE
  types regtype[] := '{int2, int4, int8, numeric, float8, text, date, bool}';
  found record;
BEGIN
  FOR found IN
    SELECT oprleft::regtype AS l, oprright::regtype AS r, oprcode FROM pg_operator
    WHERE oprname = '=' AND oprleft = ANY (types) AND oprright = ANY (types)
  LOOP
    EXECUTE format(
      'CREATE OPERATOR opaque.= (LEFTARG = %s, RIGHTARG = %s, FUNCTION = %s, COMMUTATOR = OPERATOR(opaque.=), HASHES)',
      found.l, found.r, found.oprcode);
    EXECUTE format('ALTER OPERATOR FAMILY opaque.equality USING hash ADD OPERATOR 1 opaque.= (%s, %s)', found.l, found.r);
    EXECUTE format('ALTER OPERATOR FAMILY opaque.equality USING btree ADD OPERATOR 3 opaque.= (%s, %s)', found.l, found.r);
  END LOOP;

  FOR found IN
    SELECT amproclefttype::regtype AS type, amproc::regprocedure AS hash
    FROM pg_amproc JOIN pg_opclass ON opcfamily = amprocfamily AND opcintype = amproclefttype
    WHERE opcmethod = (SELECT oid FROM pg_am WHERE amname = 'hash') AND opcdefault AND amprocnum = 1 AND opcintype = ANY (types)
  LOOP
    EXECUTE format('ALTER OPERATOR FAMILY opaque.equality USING hash ADD FUNCTION 1 (%1$s, %1$s) %2$s', found.type, found.hash);
  END LOOP;
END
$$;
