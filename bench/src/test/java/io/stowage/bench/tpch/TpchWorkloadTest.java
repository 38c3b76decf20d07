package io.stowage.bench.tpch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TpchWorkloadTest {
  private static final TpchWorkload TPCH = new TpchWorkload(0.01);

  @Test
  void answersAreThoseThatTheGeneratorLibraryPublishes(@TempDir Path folder)
      throws SQLException, IOException {
    try (DuckDbDatabase database = new DuckDbDatabase(folder, 2)) {
      for (WorkloadTable table : TPCH.tables()) {
        database.load(table);
      }
      for (WorkloadJob job : TPCH.jobs("t", 22, 1)) {
        // The library keeps query 11's threshold of scale factor 1.
        String query = job.template().equals("q11") ? TpchQueries.text(11, 1) : job.query();
        List<List<@Nullable Object>> rows = database.query(query).values();
        List<String> published = published(job.template());
        assertThat(rows).as(job.template()).hasSameSizeAs(published);
        for (int row = 0; row < rows.size(); row++) {
          assertSame(
              job.template(), rows.get(row), Splitter.on('|').splitToList(published.get(row)));
        }
      }
    }
  }

  private static List<String> published(String query) throws IOException {
    return Resources.readLines(
            Resources.getResource(TpchTable.class, "queries/" + query + ".result"), UTF_8)
        .stream()
        .filter(line -> !line.startsWith("--") && !line.isEmpty())
        .toList();
  }

  /** The library rounds its quotients to two places. */
  private static void assertSame(String query, List<@Nullable Object> row, List<String> published) {
    for (int column = 0; column < row.size(); column++) {
      if (row.get(column) instanceof Number number) {
        assertThat(number.doubleValue())
            .as(query)
            .isCloseTo(Double.parseDouble(published.get(column)), within(0.01));
      } else {
        assertThat(String.valueOf(row.get(column)).strip())
            .as(query)
            .isEqualTo(published.get(column).strip());
      }
    }
  }
}
