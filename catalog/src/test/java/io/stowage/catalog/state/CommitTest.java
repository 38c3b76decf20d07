package io.stowage.catalog.state;

import static io.stowage.catalog.client.Scenario.FIELDS;
import static io.stowage.catalog.client.Scenario.file;
import static io.stowage.catalog.client.Scenario.loose;
import static io.stowage.catalog.client.Scenario.partitioned;
import static io.stowage.catalog.client.Scenario.spec;
import static io.stowage.catalog.client.Scenario.statistics;
import static io.stowage.catalog.client.Scenario.w;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.stowage.catalog.client.Scenario;
import io.stowage.catalog.job.Change;
import io.stowage.catalog.job.Figures;
import io.stowage.catalog.reply.PartitionSummary;
import io.stowage.catalog.reply.Publication;
import io.stowage.catalog.request.JobCommand;
import io.stowage.catalog.request.Query;
import io.stowage.model.layout.Interval;
import io.stowage.model.layout.Point;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Direction;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CommitTest {
  private static final Routing.Range BY_ID =
      new Routing.Range(List.of(DataType.BIGINT), List.of(Direction.ASC));

  private final CheckedCatalog catalog = new CheckedCatalog();
  private final Scenario s = new Scenario(catalog, 3);

  @Test
  void twoWorkersOfOneMachineAreOneCopy() {
    s.join(spec(3, "m0"), List.of());
    Scenario.Running job = s.start("t");
    DataFile file = file(job, 0, Interval.ALL, w(0), w(3));

    assertThat(s.commit(job, new Change.Create(loose(file))))
        .isEqualTo(new Publication.ShortOfCopies(List.of(file.id())));
    assertThat(catalog.allTables()).isEmpty();
  }

  @Test
  void receiptsOfDeadOrRestartedWorkersDoNotCount() {
    Scenario.Running job = s.start("t");
    Change change = new Change.Create(loose(file(job, 0, Interval.ALL, w(0), w(1), w(2))));
    long before = s.worker(w(1)).incarnation();
    s.kill(w(0));
    long after = s.join(spec(1, "m1"), List.of()).incarnation();
    Function<Long, Publication> commit =
        incarnation ->
            catalog.call(
                new JobCommand.Commit(
                    job.job(), job.attempt(), change, Map.of(w(1), incarnation), Figures.NONE));

    assertThat(s.commit(job, change)).isInstanceOf(Publication.ShortOfCopies.class);
    assertThat(commit.apply(before)).isInstanceOf(Publication.ShortOfCopies.class);
    assertThat(commit.apply(after)).isInstanceOf(Publication.Published.class);
    assertThat(s.files("t").getFirst().holders()).containsExactly(w(1), w(2));
  }

  @Test
  void concurrentAppendsAllLandAndDefeatWhateverWouldLoseThem() {
    s.write("t", w(0), w(1));
    Table before = s.table("t");
    Scenario.Running replace = s.start("t", "t");
    Scenario.Running rewrite = s.start("t", "t");
    for (Scenario.Running job : List.of(s.start("t"), s.start("t"))) {
      s.commit(
          job,
          new Change.Append(
              before.layoutVersion(),
              before.layout(),
              List.of(List.of(0)),
              statistics(10, 19),
              List.of(file(job, 0, Interval.ALL, w(1), w(2)))));
    }

    assertThat(s.commit(replace, new Change.Replace(loose())))
        .isInstanceOf(Publication.Conflict.class);
    assertThat(
            s.commit(
                rewrite,
                new Change.Rewrite(
                    before.layoutVersion(),
                    before.dataVersion(),
                    before.layout(),
                    List.of(),
                    List.of())))
        .isInstanceOf(Publication.Conflict.class);
    assertThat(s.commit(s.start("t"), new Change.Create(loose())))
        .isInstanceOf(Publication.Conflict.class);
    Table after = s.table("t");
    assertThat(after.layoutVersion()).isEqualTo(before.layoutVersion());
    assertThat(after.uniqueKeys()).isEmpty();
    assertThat(after.statistics())
        .isEqualTo(
            new TableStatistics(
                30,
                30,
                3,
                List.of(
                    new FieldStatistics(
                        0, 240, 20, new Value.Whole(0), new Value.Whole(19), List.of()))));
  }

  @Test
  void theFirstWriteClosesAnOpenSchemeAndTheSecondMustFollowIt() {
    s.commit(
        s.start("t"),
        new Change.Create(Change.Contents.empty(FIELDS, partitioned(Scheme.open(BY_ID, 2)))));
    long open = s.table("t").layoutVersion();
    Scenario.Running first = s.start("t");
    Scenario.Running second = s.start("t");

    s.commit(first, append(first, open, range(5)));
    assertThat(s.commit(second, append(second, open, range(7))))
        .isInstanceOf(Publication.Conflict.class);
    assertThatThrownBy(
            () -> s.commit(second, append(second, s.table("t").layoutVersion(), range(7))))
        .hasMessageContaining("another layout");
    assertThat(s.table("t").layout()).isEqualTo(partitioned(range(5)));
  }

  @Test
  void aSplitKeepsTheOtherPartitionsFiles() {
    s.writeHashed("t", catalog.topology().placement(), partitioned(range(5)));
    Table before = s.table("t");
    List<DataFile> old = s.files("t");
    Scheme split = range(2, 5);
    Scenario.Running job = s.start("t", "t");
    DataFile half = file(job, 0, split.interval(1), w(0), w(1));
    BiFunction<List<DataFile>, List<DataFile>, Publication> rewrite =
        (kept, written) ->
            s.commit(
                job,
                new Change.Rewrite(
                    before.layoutVersion(),
                    before.dataVersion(),
                    partitioned(split),
                    kept.stream().map(DataFile::id).toList(),
                    written));

    assertThatThrownBy(() -> rewrite.apply(old, List.of()))
        .hasMessageContaining("within one partition");
    assertThatThrownBy(() -> rewrite.apply(List.of(), List.of(half)))
        .hasMessageContaining("number of its rows");
    assertThat(rewrite.apply(List.of(old.getLast()), List.of(half)))
        .isInstanceOf(Publication.Published.class);

    assertThat(s.files("t")).containsExactly(half, old.getLast());
    assertThat(s.table("t").layoutVersion()).isGreaterThan(before.layoutVersion());
    assertThat(catalog.call(new Query.ListPartitions("t")))
        .extracting(PartitionSummary::index, PartitionSummary::rows)
        .containsExactly(tuple(1, 10L), tuple(2, 10L));
    assertThat(
            catalog
                .call(new Query.FindGarbage(w(0), 0, old.stream().map(DataFile::id).toList()))
                .dead())
        .containsExactly(old.getFirst().id());
    assertThat(catalog.call(new Query.CountHoldings()))
        .isEqualTo(Map.of(w(0), 2L, w(1), 2L, w(2), 1L));
  }

  private static Change append(Scenario.Running job, long layoutVersion, Scheme scheme) {
    return new Change.Append(
        layoutVersion,
        partitioned(scheme),
        List.of(),
        statistics(0, 9),
        List.of(file(job, 0, scheme.interval(1), w(0), w(1))));
  }

  private static Scheme range(long... bounds) {
    return Scheme.of(
        BY_ID, LongStream.of(bounds).mapToObj(bound -> Point.of(new Value.Whole(bound))).toList());
  }
}
