package io.stowage.catalog.table;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class CommitConflictDetectorTest {
  private final CatalogTestDriver s =
      new CatalogTestDriver(new InMemoryCatalog(InstantSource.system()), 2);
  private final FileId live = s.write("live", w(0), w(1));
  private final FileId staged = s.write("staging", w(0), w(1));
  private final CatalogTestDriver.RunningJob job = s.start("live", "live", "staging");

  @Test
  void aChangeIsNotAppliedToASourceThatHasTakenItsTargetsName() {
    swap();
    assertThat(commit()).isInstanceOf(CommitReply.Conflict.class);
    assertThat(s.files("live")).map(DataFile::id).containsExactly(staged);
    assertThat(s.files("staging")).map(DataFile::id).containsExactly(live);
  }

  @Test
  void norIsALayoutThatWasBuiltFromBoth() {
    swap();
    var contents =
        CatalogTestDriver.unpartitioned(
            CatalogTestDriver.file(job, 0, RoutingInterval.ALL, w(0), w(1)));
    var build =
        new TableChange.BuildLayout(
            "second",
            OptionalLong.empty(),
            List.of(0),
            List.of(),
            false,
            contents,
            Optional.empty());
    assertThat(s.commit(job, build)).isInstanceOf(CommitReply.Conflict.class);
  }

  @Test
  void itIsAppliedIfTheTargetHasItsNameBack() {
    swap();
    swap();
    assertThat(commit()).isInstanceOf(CommitReply.Published.class);
  }

  private CommitReply commit() {
    return s.commit(job, new TableChange.Replace(CatalogTestDriver.unpartitioned()));
  }

  private void swap() {
    rename("live", "old");
    rename("staging", "live");
    rename("old", "staging");
  }

  private void rename(String from, String to) {
    s.run(new SchemaCommand.RenameObject(ObjectKind.TABLE, from, to, false));
  }
}
