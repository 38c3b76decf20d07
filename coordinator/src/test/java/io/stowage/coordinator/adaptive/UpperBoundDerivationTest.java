package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import io.stowage.model.type.DataSize;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpperBoundDerivationTest {
  @Test
  void theFilesBesideASecondLayoutHaveBytesInTheirColumns(@TempDir Path folder)
      throws InterruptedException {
    try (var fixture = new PlanRunnerFixture(folder, 3, 1)) {
      fixture.run(
          "CREATE TABLE t PARTITIONED BY HASH (id) AS SELECT i AS id, 'ten bytes.' AS note FROM generate_series(1, 100) g(i)");
      fixture.run("CREATE TABLE by_note PARTITIONED BY HASH (note) AS SELECT * FROM t");
      PlanRunnerFixture.FinishedJob job = fixture.run("SELECT id, note FROM t ORDER BY note");
      long rowBytes = job.shuffled() / 100;
      fixture.useAsSecondLayout("t", "by_note", List.of());
      TableManifest manifest = Objects.requireNonNull(fixture.manifests.get("t"));
      DataFile uncovered = manifest.files().getFirst();
      fixture.manifests.put(
          "t",
          new TableManifest(
              manifest.table(),
              manifest.files(),
              Map.of("by_note", new TableManifest.LayoutFiles(List.of(), Set.of(uncovered.id())))));

      assertThat(rowBytes).isGreaterThan(DataSize.ROW_BYTES);
      assertThat(uncovered.rows()).isBetween(1L, 99L);
      assertThat(mostBytes(fixture, job.planned(), new TablePart.Remainder("by_note")))
          .isBetween((double) uncovered.rows() * rowBytes, 100.0 * rowBytes);
      assertThat(mostBytes(fixture, job.planned(), new TablePart.OmittedKeys("by_note")))
          .isBetween((100.0 - uncovered.rows()) * rowBytes, 100.0 * rowBytes);
    }
  }

  /** The bound of the plan's scan, if that read only a part of its table. */
  private static double mostBytes(PlanRunnerFixture fixture, JobPlan plan, TablePart part) {
    TableScan whole =
        (TableScan)
            plan.nodes()
                .map(PhysicalPlan::operator)
                .filter(TableScan.class::isInstance)
                .findFirst()
                .orElseThrow();
    return new UpperBoundDerivation(plan, Set.of(), Map.of(), fixture.pinTables())
        .of(PhysicalPlan.scattered(new TableScan(whole.scan().withPart(part), whole.wanted())))
        .bytes();
  }
}
