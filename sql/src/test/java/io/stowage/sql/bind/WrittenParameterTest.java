package io.stowage.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.DataType;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.statement.StatementParser;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class WrittenParameterTest {
  /** As a DATE, a driver would leave out its time. */
  @Test
  void oneThatIsWrittenAsTwoTypesIsDescribedAsText() {
    List<Field> fields =
        List.of(new Field("day", DataType.DATE), new Field("at", DataType.TIMESTAMP));
    Layout layout = new Layout(new TablePartitioning.Unpartitioned(1), List.of());
    Table table = new Table("t", fields, layout, 0, 0, List.of(), TableStatistics.empty(2));
    var binder =
        new StatementBinder(
            TableLookup.of(List.of(table)), ClusterShape.even(1, 1, 1), Instant.EPOCH);

    var insert = StatementParser.parseOne("INSERT INTO t VALUES ($1, $1), ($2, NULL)");

    assertThat(binder.describe(insert, List.of()).parameters())
        .containsExactly(PgBaseType.TEXT.type(), PgBaseType.DATE.type());
  }
}
