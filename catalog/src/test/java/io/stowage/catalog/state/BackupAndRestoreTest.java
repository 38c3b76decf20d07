package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.stowage.catalog.auditrecord.AuditRecord;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.reply.VersionsAsOf;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.RestoreCatalogCommand;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What the catalog remembers of backups, before and after either kind of restore. */
class BackupAndRestoreTest {
  private static final String URL = "s3://b/backups";

  private final ReplayCheckingCatalog catalog = new ReplayCheckingCatalog();
  private final CatalogTestDriver s = new CatalogTestDriver(catalog, 2);
  private final FileId first = s.write("t", w(0), w(1));
  private final CatalogTestDriver fresh = new CatalogTestDriver(new ReplayCheckingCatalog(), 2);

  @Test
  void aRestoredCatalogGoesOnWithTheAuditOfItsBackup() {
    catalog.state = new CatalogState(backUp(1, "nightly", false).restoredAt(catalog.now));

    assertThat(catalog.call(new CatalogQuery.ListAudit(Long.MAX_VALUE)).records().reversed())
        .flatExtracting(AuditRecord::accesses)
        .extracting(access -> access.object() + " " + access.detail())
        .containsExactly("t replace", "nightly backup", " restore");
  }

  @Test
  void aCopyHasItsNameFromItsFirstCommand() {
    backUp(1, URL, true);
    backUp(2, URL, true);
    assertThat(backupsOf(catalog)).containsExactly(URL);
  }

  @Test
  void backupsThatFailDoNotFreeTheSavedOneOfTheirName() {
    backUp(1, "monthly", false);
    s.write("t", w(0), w(1));
    for (long failed = 2; failed < 9; failed++) {
      backUp(failed, "monthly", false);
    }
    var question = new CatalogQuery.FindGarbage(w(0), 0, List.of(first));
    assertThat(CatalogTestDriver.withoutHistory(catalog).call(question).dead()).isEmpty();
    catalog.call(new ReplicaCatalogCommand.NameBackup(8, "monthly", true));
    assertThat(catalog.call(question).dead()).containsExactly(first);
  }

  @Test
  void aRestoredTableKeepsTheStateThatReceiptsName() {
    var question = new CatalogQuery.ReadObjectState("t");
    String state = catalog.call(question);
    for (long backup = 1; backup <= 2; backup++) {
      catalog.state = new CatalogState(backUp(backup, "nightly", false).restoredAt(catalog.now));
      assertThat(catalog.call(question)).isEqualTo(state);
    }
  }

  @Test
  void aRestoredCatalogKnowsItsBackupsNameAndTheCopiesElsewhere() {
    backUp(1, URL, true);
    catalog.call(new ReplicaCatalogCommand.NameBackup(1, URL, false));
    backUp(2, "other", false);
    catalog.state = new CatalogState(backUp(3, "year-end", false).restoredAt(catalog.now));

    catalog.call(new ReplicaCatalogCommand.PinBackup(4));
    catalog.call(new ReplicaCatalogCommand.ReleaseBackups(OptionalLong.of(4)));

    assertThat(backupsOf(catalog)).containsExactly(URL, "year-end", "");
  }

  @Test
  void aJobThatRanDuringTheBackupEndsWithTheRestore() {
    long job = s.start("t").job();
    catalog.state = new CatalogState(catalog.state.image().restoredAt(catalog.now));
    assertThat(catalog.call(new CatalogQuery.ReadJob(job)).orElseThrow().state())
        .isEqualTo(JobState.FAILED);
  }

  @Test
  void aRestoreThatBrokeOffGoesOnWithAnyBackupOfThatCluster() throws IOException {
    fresh.catalog.call(new BackedUpCluster(backUp(1, URL, true)).beginning(1, "older"));
    var stranger = new RestoreCatalogCommand.BeginRestore(2, "third", 9, 9, 9, Optional.of("x"));
    assertThatThrownBy(() -> fresh.catalog.call(stranger)).hasMessageContaining("a new cluster");

    backUp(7, "s3://weekly", true);
    catalog.call(new ReplicaCatalogCommand.NameBackup(7, "s3://weekly", false));
    var newer = new BackedUpCluster(backUp(2, URL, true));
    fresh.catalog.call(newer.beginning(3, "newer"));
    ByteString.Output image = ByteString.newOutput();
    newer.movedTo(fresh.catalog.topology(), Set.of(), _ -> true).image().writeTo(image);
    fresh.catalog.call(new RestoreCatalogCommand.StageRestore(3, 0, image.toByteString()));
    fresh.catalog.call(
        new RestoreCatalogCommand.FinishRestore(3, Optional.of(URL), Optional.of("newer")));

    assertThat(fresh.files("t")).extracting(DataFile::id).containsExactly(first);
    assertThat(backupsOf(fresh.catalog)).containsExactly(URL, "s3://weekly");
  }

  @Test
  void noOtherBackupIsRestoredOnceAnObjectHasTakenAnId() {
    var backup = new BackedUpCluster(backUp(1, URL, true));
    fresh.catalog.call(backup.beginning(1, "older"));
    fresh.write("own", w(0), w(1));
    assertThatThrownBy(() -> fresh.catalog.call(backup.beginning(2, "newer")))
        .hasMessageContaining("a new cluster");
  }

  @Test
  void theFilesOfABackupThatARestoreForgetsGoOnceItIsResumed() {
    backUp(1, "monday", false);
    s.run(new SchemaCommand.DropObjects(ObjectKind.TABLE, List.of("t"), false, false));
    FileId second = s.write("u", w(0), w(1));
    catalog.state = new CatalogState(backUp(2, "tuesday", false).restoredAt(catalog.now));
    var question = new CatalogQuery.FindGarbage(w(0), 0, List.of(first, second));
    assertThat(catalog.call(question).dead()).isEmpty();
    catalog.call(new ReplicaCatalogCommand.SuspendGarbageCollection(false));
    assertThat(catalog.call(question).dead()).containsExactly(first);
  }

  @Test
  void aRestoreThatBrokeOffKeepsOnlyTheBackupsFiles() {
    fresh.catalog.call(new BackedUpCluster(backUp(1, URL, true)).beginning(1, "older"));
    FileId replaced = fresh.write("own", w(0), w(1));
    fresh.write("own", w(0), w(1));
    fresh.catalog.call(new ReplicaCatalogCommand.ReleaseBackups(OptionalLong.empty()));
    var question = new CatalogQuery.FindGarbage(w(0), 0, List.of(first, replaced));
    assertThat(CatalogTestDriver.withoutHistory(fresh.catalog).call(question).dead())
        .containsExactly(replaced);

    fresh.catalog.call(new ReplicaCatalogCommand.SuspendGarbageCollection(false));
    assertThat(fresh.catalog.call(question).dead()).containsExactly(first, replaced);
    var part = new RestoreCatalogCommand.StageRestore(1, 0, ByteString.EMPTY);
    assertThatThrownBy(() -> fresh.catalog.call(part)).hasMessageContaining("restore again");
  }

  private CatalogImage backUp(long number, String name, boolean replacesNamesakes) {
    var pin = new ReplicaCatalogCommand.PinNamedBackup(number, name, replacesNamesakes);
    return catalog.state.backUp(number, () -> catalog.call(pin)).orElseThrow();
  }

  private static List<String> backupsOf(Catalog catalog) {
    return catalog.call(new CatalogQuery.ListBackups()).stream()
        .map(backup -> backup.name().orElse(""))
        .toList();
  }

  /** Open snapshots and the dates of grants have numbers of the history that is forgotten. */
  @Test
  void aRestoredHistoryBeginsAfterTheForgottenOne() {
    CatalogImage backup = backUp(1, "nightly", false);
    for (int later = 0; later < 20; later++) {
      s.write("t", w(0), w(1));
    }
    long forgotten = asOf(Optional.empty()).serial();

    catalog.state = new CatalogState(backup.restoredAt(catalog.now));

    assertThat(asOf(Optional.of(forgotten)).versions()).isEmpty();
    assertThat(asOf(Optional.empty()).serial()).isGreaterThan(forgotten);
    assertThat(asOf(Optional.empty()).versions()).containsOnlyKeys("t");
  }

  private VersionsAsOf asOf(Optional<Long> serial) {
    return catalog.call(new CatalogQuery.ReadVersionsAsOf(serial, List.of("t")));
  }
}
