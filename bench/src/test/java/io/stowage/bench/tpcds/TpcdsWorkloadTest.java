package io.stowage.bench.tpcds;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.bench.workload.BenchmarkJobList;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TpcdsWorkloadTest {
  @Test
  void everyQueryIsValidAndKeepsOnlyItsInnerLimits() {
    List<WorkloadJob> jobs = BenchmarkJobList.sample(new TpcdsWorkload(1));

    assertThat(jobs).hasSize(103);
    assertThat(jobs)
        .filteredOn(job -> job.query().contains("LIMIT"))
        .allSatisfy(
            job -> assertThat(job.query()).doesNotContainPattern("LIMIT \\d+\\) AS answer"));
    assertThat(jobs)
        .filteredOn(job -> job.group().equals("held out"))
        .extracting(WorkloadJob::template)
        .contains("q2", "q14a")
        .doesNotContain("q3", "q4", "q72");
  }

  @Test
  void theRowsOfTheSalesAndTheirReturnsDoNotDependOnTheParts() throws IOException {
    double scale = 0.15;
    for (Table table : List.of(Table.WEB_RETURNS, Table.WEB_SALES, Table.CATALOG_RETURNS)) {
      WorkloadTable.Streamed inParts = TpcdsTables.of(table, scale);
      StringWriter parts = new StringWriter();
      for (WorkloadTable.Part part : inParts.parts()) {
        part.writeCsv(parts);
      }
      StringWriter whole = new StringWriter();
      Session session = Session.getDefaultSession().withScale(scale).withTable(table);
      TpcdsTables.write(table, Results.constructResults(table, session), whole);

      assertThat(inParts.parts()).hasSizeGreaterThan(1);
      assertThat(parts.toString())
          .as(table.getName())
          .isNotEmpty()
          .hasSameHashCodeAs(whole.toString());
    }
  }
}
