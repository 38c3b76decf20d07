package io.stowage.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableMessageCodecTest {
  private static final Routing.Range BY_TEXT =
      new Routing.Range(List.of(DataType.TEXT), List.of(SortDirection.DESC));

  @Test
  void everySpreadAndValueSurvivesTheWire() throws IOException {
    Scheme hash = Scheme.hash(List.of(DataType.INTEGER), 8);
    Scheme range =
        Scheme.of(
            BY_TEXT,
            List.of(RoutingPoint.of(new Value.Text("m")), RoutingPoint.of(new Value.Text(""))));
    List<TablePartitioning> spreads =
        List.of(
            new TablePartitioning.Partitioned(
                hash, List.of(0), Scheme.hash(List.of(DataType.INTEGER), 3)),
            new TablePartitioning.Partitioned(range, List.of(1), range),
            new TablePartitioning.Partitioned(
                Scheme.open(BY_TEXT, 5), List.of(1), Scheme.open(BY_TEXT, 5)),
            new TablePartitioning.Unpartitioned(4),
            new TablePartitioning.Replicated());
    var statistics =
        new FieldStatistics(
            1,
            2,
            3,
            new Value.Exact(new BigDecimal("-12345678901234567890123.450")),
            new Value.Real(-0.0),
            List.of(
                new FieldStatistics.HeavyValue(Value.NULL, 7),
                new FieldStatistics.HeavyValue(new Value.Whole(0), 6)));
    var file =
        new DataFile(
            new FileId(9, 8, 7),
            hash.interval(0),
            1,
            10,
            20,
            -5,
            List.of(new WorkerId("w1"), new WorkerId("w2")));

    for (TablePartitioning partitioning : spreads) {
      var table =
          new Table(
              "t",
              List.of(new Field("a", DataType.decimal(30, 3)), new Field("b", DataType.TEXT)),
              new Layout(partitioning, List.of(new SortField(1, SortDirection.DESC))),
              4,
              5,
              List.of(List.of(0, 1)),
              new TableStatistics(10, 6, 1, List.of(statistics)));
      var manifest = new TableManifest(table, List.of(file));
      byte[] bytes = TableMessageCodec.encode(manifest).toByteArray();
      assertThat(TableMessageCodec.decode(ModelProto.TableManifest.parseFrom(bytes)))
          .isEqualTo(manifest);
    }
  }

  @Test
  void aTableOfVersion7MayHaveAnOrderAndItsConstraintsAreBoundForItsPresentTypes() {
    var stored = ModelProto.Table.newBuilder().setName("t");
    stored.getLayoutBuilder().getPartitioningBuilder().setUnpartitioned(4);
    stored.addConstraintsBuilder().setKind(ModelProto.TableConstraint.Kind.INDEX).addKeys("$1");

    Table table = TableMessageCodec.decode(stored.build());
    assertThat(table.hasOrder()).isTrue();
    assertThat(table.constraints().getFirst().form().method()).isEqualTo("btree");
    assertThat(table.constraints().getFirst().formerTypes()).isEmpty();
  }
}
