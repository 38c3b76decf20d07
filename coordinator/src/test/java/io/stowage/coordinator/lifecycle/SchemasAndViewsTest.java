package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.SchemaListing;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemasAndViewsTest extends InMemoryClusterTestBase {
  private SessionTestClient cay() {
    cluster.first().connect("bob").run("CREATE USER cay");
    return cluster.first().connect("cay");
  }

  @Test
  void theInputsOfAHiddenViewAreListedIfTheUserSeesThem() {
    SessionTestClient cay = cay();
    client.run(
        """
        CREATE TABLE t (k int); CREATE TABLE secret (k int);
        CREATE VIEW below AS TABLE t UNION ALL TABLE secret; CREATE VIEW above AS TABLE below;
        GRANT INSERT ON t TO cay; GRANT SELECT ON above TO cay""");

    assertThat(cay.run("SELECT input FROM system.view_inputs ORDER BY 1").lines())
        .containsExactly("below", "t");
  }

  @Test
  void aRenameKeepsFilesLayoutAndGrants() {
    makeT("PARTITIONED BY HASH (k)");
    SessionTestClient cay = cay();
    client.run("GRANT SELECT ON t TO cay; ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY HASH (v)");
    List<FileId> files = cluster.manifest("t").allFiles().map(DataFile::id).toList();

    assertThat(client.run("ALTER TABLE t RENAME TO u")).isEqualTo("ALTER TABLE");

    assertThat(cluster.manifest("u").allFiles().map(DataFile::id)).isEqualTo(files);
    assertThat(rowsInPlace("u")).isEqualTo("1000");
    assertThat(cay.run("SELECT count(*) FROM u")).isEqualTo("1000");
    assertThat(client.error("SELECT * FROM t")).startsWith("42P01");
    assertThat(client.error("ALTER TABLE u RENAME TO probe")).startsWith("42P07");
    assertThat(cay.error("ALTER TABLE u RENAME TO mine")).startsWith("42501");
    assertThat(client.run("ALTER TABLE IF EXISTS t RENAME TO x")).isEqualTo("ALTER TABLE");
  }

  @Test
  void anInsertDoesNotLandInATableThatWasRenamedUnderIt() {
    makeT("");
    client.run("CREATE TABLE next (k INTEGER, v INTEGER)");
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(
            JobCatalogCommand.Commit.class,
            () -> other.run("ALTER TABLE t RENAME TO old; ALTER TABLE next RENAME TO t"));

    client.run("INSERT INTO t VALUES (1, 1)");

    assertThat(client.run("SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM old)"))
        .isEqualTo("1|1000");
  }

  @Test
  void namesAreFoundOnTheSearchPath() {
    client.run(
        """
        CREATE SCHEMA a; CREATE SCHEMA b;
        CREATE TABLE t AS SELECT 'public' AS s; CREATE TABLE stowage.b.t AS SELECT 'b' AS s;
        SET search_path = missing, a, b""");

    assertThat(client.run("SELECT t.s, p.s FROM t, public.t p")).isEqualTo("b|public");
    client.run("INSERT INTO t VALUES ('b'); CREATE TABLE t AS SELECT s || '!' AS s FROM t");
    assertThat(client.run("SELECT a.t.s FROM t")).isEqualTo("b!\nb!");
    assertThat(client.run("SELECT name FROM system.tables ORDER BY 1")).isEqualTo("a.t\nb.t\nt");

    client.run("DROP TABLE t; DROP TABLE t");
    assertThat(client.error("DROP TABLE t")).startsWith("42P01");
    assertThat(client.error("CREATE TABLE nowhere.t (k INTEGER)")).startsWith("3F000");
    assertThat(client.error("SELECT * FROM other.public.t")).startsWith("0A000");
    assertThat(client.error("SET search_path = missing; CREATE TABLE x (k INTEGER)"))
        .startsWith("3F000");
  }

  @Test
  void aSchemaIsDroppedOrRenamedWithItsContents() {
    client.run(
        """
        CREATE SCHEMA s; CREATE SCHEMA IF NOT EXISTS s; CREATE TABLE s.t AS SELECT 1 AS k;
        CREATE VIEW v AS SELECT * FROM s.t; ALTER SCHEMA s RENAME TO r""");

    assertThat(client.run("SELECT * FROM v, r.t")).isEqualTo("1|1");
    assertThat(client.run("SELECT * FROM system.schemas ORDER BY 1"))
        .isEqualTo("public|admin\nr|ann");
    assertThat(client.error("CREATE SCHEMA r")).startsWith("42P06");
    assertThat(client.error("CREATE SCHEMA pg_mine")).startsWith("42939");
    assertThat(client.error("DROP SCHEMA r")).startsWith("2BP01");
    assertThat(client.run("DROP SCHEMA r CASCADE")).isEqualTo("DROP SCHEMA");
    assertThat(client.error("SELECT * FROM v")).startsWith("42P01");
    assertThat(client.run("SELECT count(*) FROM system.tables")).isEqualTo("0");
  }

  @Test
  void aSchemaNeedsRightsOfItsOwn() {
    SessionTestClient cay = cay();
    client.run("CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 1 AS k");
    cluster.first().connect("bob").run("GRANT SELECT ON ALL TABLES TO cay");

    assertThat(cay.error("SELECT * FROM s.t")).contains("42501", "USAGE");
    client.run("GRANT USAGE ON SCHEMA s TO cay");
    assertThat(cay.error("SELECT * FROM s.t")).contains("42501", "SELECT");
    assertThat(cay.run("SELECT count(*) FROM system.tables")).isEqualTo("0");
    client.run("GRANT SELECT ON ALL TABLES IN SCHEMA s TO cay");
    assertThat(cay.run("SELECT * FROM s.t")).isEqualTo("1");

    cay.run("CREATE TABLE mine (k INTEGER)");
    assertThat(cay.error("CREATE TABLE s.u (k INTEGER)")).contains("42501", "CREATE");
    assertThat(cay.error("CREATE VIEW s.v AS SELECT 1")).contains("42501", "CREATE");
    assertThat(cay.error("ALTER TABLE mine SET SCHEMA s")).contains("42501", "CREATE");
    assertThat(cay.error("DROP SCHEMA s CASCADE")).startsWith("42501");
    client.run("GRANT CREATE ON SCHEMA s TO cay");
    cay.run("ALTER TABLE mine SET SCHEMA s; INSERT INTO s.mine VALUES (1)");
  }

  @Test
  void layoutsAreReusedThroughViews() {
    makeT("PARTITIONED BY HASH (k)");
    client.run(
        """
        CREATE VIEW inner_view (key) AS SELECT k, v + 1 AS w FROM t;
        CREATE VIEW outer_view AS SELECT key AS k FROM inner_view WHERE w > 5""");

    assertThat(rowsInPlace("outer_view")).isEqualTo("500");
  }

  @Test
  void aViewReadsLiteralsInItsCreatorsZoneAndCastsInItsReaders() {
    client.run(
        """
        CREATE TABLE moments AS SELECT TIMESTAMPTZ '2024-01-01 00:00+09' AS t, TIMESTAMP '2024-01-01' AS plain;
        SET TIME ZONE 'Asia/Tokyo';
        CREATE VIEW tokyo AS
          SELECT TIMESTAMPTZ '2024-01-01' AS literal, plain::timestamptz AS converted FROM moments
          WHERE t = '2024-01-01' AND t IN ('2024-01-01', '2025-01-01') AND t = ANY ('{2024-01-01}');
        SET TIME ZONE 'UTC';
        CREATE VIEW nested AS SELECT *, '2024-01-01'::timestamptz AS own FROM tokyo;
        ALTER VIEW tokyo RENAME TO renamed; ALTER TABLE moments RENAME TO instants""");
    SessionTestClient reader = elsewhere();
    reader.run("SET TIME ZONE 'America/New_York'");

    assertThat(
            reader.run(
                "SELECT literal::text, converted::text, own::text, TIMESTAMPTZ '2024-01-01'::text FROM nested"))
        .isEqualTo(
            "2023-12-31 10:00:00-05|2024-01-01 00:00:00-05|2023-12-31 19:00:00-05|2024-01-01 00:00:00-05");
  }

  @Test
  void aViewFollowsRenamesAndKeepsItsColumns() {
    client.run(
        """
        CREATE TABLE t AS SELECT 1 AS a; CREATE VIEW v AS SELECT t.* FROM t;
        CREATE VIEW w AS SELECT a FROM v;
        ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT 2 AS a; ALTER TABLE v RENAME TO x""");
    assertThat(client.run("SELECT * FROM w")).isEqualTo("1");

    client.run("CREATE OR REPLACE TABLE old AS SELECT 'new' AS b, 3 AS a");
    assertThat(client.run("SELECT * FROM x")).isEqualTo("3");
    client.run("CREATE OR REPLACE TABLE old AS SELECT 4 AS c");
    assertThat(client.error("SELECT * FROM w")).contains("42703", "without the column \"a\"");

    assertThat(client.error("DROP TABLE old")).startsWith("2BP01");
    client.run("DROP TABLE old CASCADE");
    assertThat(client.error("DROP VIEW w")).startsWith("42P01");
  }

  @Test
  void viewsAndCommentsFollowChangesOfColumns() {
    client.run(
        """
        CREATE TABLE t AS SELECT 1 AS a, 2 AS b, 3 AS c, 4 AS d;
        CREATE VIEW v AS SELECT a, b FROM (SELECT * FROM t) every; CREATE VIEW of_d AS SELECT d FROM t;
        COMMENT ON COLUMN t.a IS 'first';
        ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t DROP c, ADD b INTEGER""");

    assertThat(client.run("SELECT a, b FROM v")).isEqualTo("1|2");
    assertThat(SchemaListing.read(cluster.catalog()).comment("t", Optional.of("x")))
        .contains("first");
    assertThat(client.error("ALTER TABLE t DROP d")).contains("2BP01", "of_d");
    client.run("ALTER TABLE t DROP d CASCADE");
    assertThat(client.run("SELECT * FROM system.view_inputs")).isEqualTo("v|t");
  }

  @Test
  void aViewIsReplacedOnlyByOneWithTheSameFirstColumns() {
    client.run("CREATE VIEW v AS SELECT 1 AS a; CREATE VIEW w AS SELECT * FROM v");

    assertThat(client.error("CREATE VIEW v AS SELECT 1 AS a")).startsWith("42P07");
    assertThat(client.error("CREATE OR REPLACE VIEW v AS SELECT 1 AS b")).startsWith("42P16");
    assertThat(client.error("CREATE OR REPLACE VIEW v AS SELECT * FROM w")).startsWith("42P17");
    client.run("CREATE OR REPLACE VIEW v AS SELECT 2 AS a, 3 AS b");
    assertThat(client.run("SELECT * FROM v, w")).isEqualTo("2|3|2");
  }

  @Test
  void aViewCanBeReplacedAfterItsProductHasGivenUpPlaces() {
    client.run(
        """
        CREATE TABLE t (n NUMERIC); INSERT INTO t VALUES (1.5);
        CREATE VIEW v AS SELECT n * 1000000 AS micros FROM t""");
    client.run("INSERT INTO t VALUES (1e18)");

    client.run("CREATE OR REPLACE VIEW v AS SELECT n * 1000000 AS micros, 1 AS one FROM t");

    assertThat(client.run("SELECT max(micros)::text FROM v")).isEqualTo("1" + "0".repeat(24));
    assertThat(
            client.error("CREATE OR REPLACE VIEW v AS SELECT 1::numeric(5,2) AS micros, 1 AS one"))
        .startsWith("42P16");
  }

  @Test
  void aViewOfAConstantCanBeReplacedByOneWithMoreDigits() {
    client.run("CREATE VIEW v AS SELECT 1.5 AS x");

    client.run("CREATE OR REPLACE VIEW v AS SELECT 12.125 AS x");

    assertThat(client.run("SELECT x::text FROM v")).isEqualTo("12.125");
  }

  @Test
  void aListOfTablesToDropIsRefusedForATableOfPgCatalog() {
    client.run("CREATE TABLE t (k INTEGER)");

    assertThat(client.error("DROP TABLE IF EXISTS t, pg_type")).startsWith("42501");

    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("0");
  }

  @Test
  void tablesAndViewsAreNotTakenForEachOther() {
    client.run("CREATE TABLE t (k INTEGER); CREATE VIEW v AS TABLE t");

    for (String wrong :
        List.of(
            "INSERT INTO v VALUES (1)",
            "COPY v FROM STDIN",
            "DROP TABLE IF EXISTS v",
            "DROP VIEW t",
            "CREATE OR REPLACE TABLE v (k INTEGER)",
            "CREATE OR REPLACE VIEW t AS SELECT 1 AS k")) {
      assertThat(client.error(wrong)).as(wrong).startsWith("42809");
    }
    assertThat(client.error("CREATE TABLE v (k INTEGER)")).startsWith("42P07");
    assertThat(client.error("CREATE VIEW p AS SELECT $1")).startsWith("42P02");
  }

  @Test
  void aViewIsReadWithItsOwnersRights() {
    makeT("");
    SessionTestClient cay = cay();
    client.run("CREATE VIEW few AS SELECT k FROM t WHERE k < 4");
    assertThat(cay.error("SELECT * FROM few")).startsWith("42501");
    assertThat(cay.run("SELECT count(*) FROM system.views")).isEqualTo("0");

    client.run("GRANT SELECT ON few TO cay");
    assertThat(cay.run("SELECT count(*) FROM few")).isEqualTo("3");
    assertThat(cay.error("SELECT * FROM few, t")).startsWith("42501");
    assertThat(cay.error("CREATE VIEW sneak AS TABLE t")).startsWith("42501");

    cay.run("CREATE VIEW own AS TABLE few");
    client.run("REVOKE SELECT ON few FROM cay");
    assertThat(cay.error("SELECT * FROM own")).startsWith("42501");
  }

  @Test
  void aPlanMadeFromAReplacedViewIsNotRun() {
    client.run("CREATE TABLE t AS SELECT 1 AS k; CREATE VIEW v AS SELECT k FROM t");
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(
            JobCatalogCommand.Submit.class,
            () ->
                other.run(
                    "INSERT INTO t VALUES (2); CREATE OR REPLACE VIEW v AS SELECT -k AS k FROM t"));

    assertThat(client.run("SELECT sum(k) FROM v")).isEqualTo("-3");
  }

  @Test
  void commentsFollowTheirObjects() {
    client.run(
        """
        CREATE SCHEMA s; CREATE TABLE t (k INTEGER);
        COMMENT ON SCHEMA s IS 'ours'; COMMENT ON TABLE t IS 'gone'; COMMENT ON COLUMN t.k IS $$key$$;
        ALTER TABLE t SET SCHEMA s; COMMENT ON TABLE s.t IS NULL""");

    SchemaListing listing = SchemaListing.read(cluster.catalog());
    assertThat(listing.comment("s.", Optional.empty())).contains("ours");
    assertThat(listing.comment("s.t", Optional.of("k"))).contains("key");
    assertThat(listing.comment("s.t", Optional.empty())).isEmpty();
    assertThat(client.error("COMMENT ON COLUMN s.t.x IS ''")).startsWith("42703");

    client.run("DROP TABLE s.t");
    assertThat(client.run("CREATE VIEW s.t AS SELECT 1")).isEqualTo("CREATE VIEW");
  }

  @Test
  void aMissingTableIsNotTakenForATemporaryOneThoughNewOnesAre() {
    String path = "SET search_path = pg_temp, public; ";
    client.run("CREATE TABLE t (k INTEGER)");
    for (int sending = 0; sending < 2; sending++) {
      assertThat(cluster.connect().run(path + "SET job_key = 'k'; DROP TABLE t"))
          .isEqualTo("DROP TABLE");
    }

    assertThat(client.error(path + "TABLE t")).startsWith("42P01");
    assertThat(client.run("SET search_path = pg_temp; DROP TABLE IF EXISTS t"))
        .isEqualTo("DROP TABLE");
    client.run(path + "CREATE TABLE t AS SELECT 1 AS k; INSERT INTO t VALUES (2)");
    assertThat(client.run("SELECT name, row_count FROM system.tables")).isEqualTo("pg_temp.t|2");
  }

  @Test
  void aTemporaryTableIsPrivateAndGoesWithItsSession() {
    client.run("CREATE TABLE t AS SELECT 'stored' AS s; CREATE TEMP TABLE t AS SELECT 'mine' AS s");
    SessionTestClient other = cluster.connect();

    client.run("INSERT INTO t SELECT s FROM pg_temp.t; CREATE TEMP VIEW v AS TABLE t");
    assertThat(client.run("SELECT v.s, p.s FROM v, public.t p"))
        .isEqualTo("mine|stored\nmine|stored");
    assertThat(client.run("SELECT name FROM system.tables ORDER BY 1")).isEqualTo("pg_temp.t\nt");
    assertThat(client.error("CREATE VIEW lasting AS TABLE t")).startsWith("42P16");
    assertThat(other.run("SELECT s FROM t")).isEqualTo("stored");
    assertThat(other.error("SELECT s FROM pg_temp.t")).startsWith("42P01");
    assertThat(other.run("SELECT name FROM system.tables")).isEqualTo("t");

    other.run("CREATE TEMP TABLE t (k INTEGER)");
    other.run("DISCARD TEMP");
    client.session().close();
    other.run("DROP TABLE t PURGE");
    assertThat(cluster.catalog().call(new CatalogQuery.CountReplicasByWorker())).isEmpty();
  }

  @Test
  void temporaryTablesGoWithTheirCoordinatorAndUncoverNothing() {
    client.run("CREATE TABLE t (k INTEGER); CREATE TEMP TABLE t AS SELECT 1 AS k");

    cluster.declareDead(cluster.first());

    assertThat(cluster.catalog().call(new CatalogQuery.CountReplicasByWorker())).isEmpty();
    assertThat(client.error("DROP TABLE t")).startsWith("57P01");
    assertThat(cluster.connect().run("SELECT count(*) FROM t")).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE rates",
        "DROP TABLE stage",
        "ALTER TABLE rates RENAME TO old",
        "DROP FUNCTION one",
        "ALTER TABLE rates DROP a",
        "ALTER TABLE rates ALTER a TYPE bigint"
      })
  void whatAFunctionNamesKeepsNoTransactionFromCommitting(String change) {
    client.run(
        """
        CREATE TABLE rates AS SELECT 1 AS a, 2 AS b; CREATE TEMP TABLE stage (k int);
        CREATE FUNCTION one() RETURNS int RETURN 1;
        CREATE FUNCTION rate() RETURNS int RETURN (SELECT a * one() FROM rates);
        CREATE FUNCTION n() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM rates, stage'""");

    assertThat(client.run("BEGIN; %s; COMMIT".formatted(change))).isEqualTo("COMMIT");
    assertThat(
            client.run(
                "BEGIN; ALTER FUNCTION rate RENAME TO r; COMMENT ON FUNCTION n IS 'kept'; COMMIT"))
        .isEqualTo("COMMIT");
  }

  @Test
  void aFunctionStillNeedsItsSchemaAndAViewItsFunction() {
    client.run("CREATE SCHEMA s; CREATE FUNCTION one() RETURNS int RETURN 1");
    SessionTestClient other = cluster.connect();

    client.run("BEGIN; DROP SCHEMA s");
    other.run("CREATE FUNCTION s.two() RETURNS int RETURN 2");
    assertThat(client.error("COMMIT")).startsWith("40001");

    client.run("BEGIN; DROP FUNCTION one");
    other.run("CREATE VIEW v AS SELECT one()");
    assertThat(client.error("COMMIT")).startsWith("40001");
  }

  @Test
  void aStarInABodyTakesLaterColumnsOnlyWhereItMust() {
    client.run(
        """
        CREATE TABLE rates AS SELECT 1 AS a;
        CREATE FUNCTION listed() RETURNS TABLE (a int) BEGIN ATOMIC SELECT * FROM rates; END;
        CREATE FUNCTION whole() RETURNS SETOF rates BEGIN ATOMIC SELECT * FROM rates; END;
        CREATE FUNCTION n() RETURNS bigint RETURN (SELECT count(*) FROM rates);
        ALTER TABLE rates ADD b int DEFAULT 2""");
    assertThat(client.run("SELECT * FROM listed()")).isEqualTo("1");
    assertThat(client.run("SELECT b FROM whole()")).isEqualTo("2");

    client.run("DROP TABLE rates; CREATE TABLE rates AS SELECT 3 AS c");
    assertThat(client.run("SELECT a + n() FROM listed()")).isEqualTo("4");
  }

  @Test
  void aFunctionReadsTheColumnThatHasReplacedOneOfItsOwn() {
    client.run(
        "CREATE TABLE rates AS SELECT 1 AS a, 2 AS b; CREATE FUNCTION rate() RETURNS int RETURN (SELECT a FROM rates)");
    client.run("ALTER TABLE rates DROP a; ALTER TABLE rates RENAME b TO a");
    assertThat(client.run("SELECT rate()")).isEqualTo("2");
  }
}
