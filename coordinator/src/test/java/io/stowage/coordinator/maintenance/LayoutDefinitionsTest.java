package io.stowage.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.reply.SecondLayoutSummary;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Field;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.DataType;
import java.util.List;
import org.junit.jupiter.api.Test;

class LayoutDefinitionsTest {
  private static final Layout LAYOUT =
      new Layout(new TablePartitioning.Unpartitioned(1), List.of());

  @Test
  void theLargestTablesAreLeftOutWithAllTheirLayouts() {
    var definitions = new LayoutDefinitions(1 << 20);
    definitions.add(summary("large", 300_000));
    definitions.add(summary("small", 10));
    definitions.add(summary("large", 300_000));
    definitions.add(summary("large", 10));

    assertThat(definitions.layouts())
        .extracting(SecondLayoutSummary::table)
        .containsExactly("small");
    assertThat(definitions.diskOfUsersLayouts()).isEqualTo(4);
  }

  private static SecondLayoutSummary summary(String table, int nameLength) {
    var layout =
        new SecondLayout(
            "l", List.of(0), LAYOUT, 1, TableStatistics.empty(1), List.of(), 0, 0, false);
    return new SecondLayoutSummary(
        table, List.of(new Field("x".repeat(nameLength), DataType.BIGINT)), layout, 1, 2);
  }
}
