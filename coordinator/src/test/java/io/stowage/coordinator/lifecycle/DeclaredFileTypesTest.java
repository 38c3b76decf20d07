package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Base64;
import org.junit.jupiter.api.Test;

/** A Parquet value that is given another type becomes what it would in a file of text. */
class DeclaredFileTypesTest extends ExternalFilesTestBase {
  private static final String UNROUNDED = ", unrounded => 'v'";
  private int files;

  private String reading(String stored, String type, String options) throws IOException {
    writeWithDuckDb(++files + ".parquet", "SELECT %s AS v".formatted(stored), "");
    return "SELECT v::text FROM read_parquet('@/%d.parquet', types => 'v %s'%s)"
        .formatted(files, type, options);
  }

  private String read(String stored, String type) throws IOException {
    return run(reading(stored, type, ""));
  }

  @Test
  void aFloatKeepsAllItsDigits() throws IOException {
    assertThat(read("1234567::float", "numeric(12, 2)")).isEqualTo("1234567.00");
    assertThat(read("0.1::float", "numeric")).isEqualTo("0.1");
    assertThat(read("'-inf'::double", "numeric")).isEqualTo("-Infinity");
    assertThat(read("[1234567, NULL]::float[]", "numeric[]")).isEqualTo("{1234567,NULL}");
    assertThat(run(reading("1234567890123456::double", "numeric", UNROUNDED)))
        .isEqualTo("1234567890123456");
    assertThat(run(reading("pow(2, 60)", "bigint", UNROUNDED))).isEqualTo("1152921504606846976");
  }

  @Test
  void noFractionIsOverlooked() throws IOException {
    assertThat(error(reading("123456.25::float", "int", UNROUNDED))).contains("22003", "123456.25");
    assertThat(error(reading("123456789012345.25::double", "bigint", UNROUNDED))).contains("22003");
    assertThat(error(reading("[1.5]::double[]", "int[]", UNROUNDED))).contains("22003", "1.5");
    assertThat(error(reading("[1.5]::decimal(3, 1)[]", "int[]", UNROUNDED))).contains("22003");
    assertThat(run(reading("[2, NULL]::double[]", "int[]", UNROUNDED))).isEqualTo("{2,NULL}");
    assertThat(run(reading("'{2,3}'", "int[]", UNROUNDED))).isEqualTo("{2,3}");
    write("a.csv", "v\n{2}\n");
    assertThat(run("SELECT v FROM read_csv('@/a.csv', types => 'v int[]'" + UNROUNDED + ")"))
        .isEqualTo("{2}");
  }

  @Test
  void timesAreConvertedInTheSessionsZone() throws IOException {
    run("SET TIME ZONE 'Europe/Berlin'");
    String ten = "2026-01-01 10:00:00+01";
    assertThat(read("'2026-01-01 10:00'", "timestamptz")).isEqualTo(ten);
    assertThat(read("'2026-01-01 09:00Z'", "timestamptz")).isEqualTo(ten);
    assertThat(read("TIMESTAMP '2026-01-01 10:00'", "timestamptz(0)")).isEqualTo(ten);
    assertThat(read("[TIMESTAMP '2026-01-01 10:00']", "timestamptz[]")).contains(ten);
    assertThat(read("DATE '2026-07-01'", "timestamptz")).isEqualTo("2026-07-01 00:00:00+02");
    String late = "TIMESTAMPTZ '2026-01-01 23:30:00+00'";
    assertThat(read(late, "date")).isEqualTo("2026-01-02");
    assertThat(read(late, "time")).isEqualTo("00:30:00");
    assertThat(read(late, "text")).isEqualTo("2026-01-02 00:30:00+01");
    assertThat(run(reading(late, "timestamp", "") + " WHERE v > '2026-01-02'"))
        .isEqualTo("2026-01-02 00:30:00");
  }

  @Test
  void anInt96OfSparkIsAnInstantUnlessItIsDeclaredOtherwise() throws IOException {
    // One column v, with 2026-01-01 09:00, and Spark's version in the footer.
    Files.write(
        lake.resolve("spark.parquet"),
        Base64.getDecoder()
            .decode(
                "UEFSMQUCAAUEGAUGGAwKBQICBQQABQYGBQgGAAAAoH22dx0AAHKNJQAFAgIJBPwCCAgGc2NoZW1hBQoCAAUCBgUGAAgIAXYABgYCCQj8AQkC/AEGBAgMBgUCBgkE9QEACQb4AQF2BQgABgoCBgxKBg5KBhIIAAAGBFIGBgIACQr8AQgCGG9yZy5hcGFjaGUuc3BhcmsudmVyc2lvbggEBTMuNS42AAB+AAAAUEFSMQ=="));
    run("SET TIME ZONE 'Europe/Berlin'");
    assertThat(run("SELECT v::timestamptz::text, v::text FROM read_parquet('@/spark.parquet')"))
        .isEqualTo("2026-01-01 10:00:00+01|2026-01-01 10:00:00+01");
    assertThat(run("SELECT v::text FROM read_parquet('@/spark.parquet', types => 'v timestamp')"))
        .isEqualTo("2026-01-01 09:00:00");
  }

  @Test
  void anInt96IsAnInstantInEveryZone() throws IOException {
    // One column v, with 2026-01-01 09:00.
    Files.write(
        lake.resolve("spark.parquet"),
        Base64.getDecoder()
            .decode(
                "UEFSMQUCAAUEGAUGGAwKBQICBQQABQYGBQgGAAAAoH22dx0AAHKNJQAFAgIJBPwCCAgGc2NoZW1hBQoCAAUCBgUGAAgIAXYABgYCCQj8AQkC/AEGBAgMBgUCBgkE9QEACQb4AQF2BQgABgoCBgxKBg5KBhIIAAAGBFIGBgIAAFYAAABQQVIx"));
    run("SET TIME ZONE 'Europe/Berlin'");
    assertThat(run("SELECT v::text FROM read_parquet('@/spark.parquet', types => 'v timestamptz')"))
        .isEqualTo("2026-01-01 10:00:00+01");
  }
}
