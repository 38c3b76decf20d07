package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.stowage.coordinator.external.MinioTestServer;
import io.stowage.model.external.Location;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever has happened to a folder's files, the next backup to it restores every row. */
class DamagedBackupFolderTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int ROUNDS = Integer.getInteger("rounds", 2);
  private static final String ROWS = "TABLE a UNION ALL TABLE b UNION ALL TABLE c ORDER BY 1, 2";

  private enum Damage {
    FLIP,
    TRUNCATE,
    LENGTHEN,
    DELETE,
    NONE
  }

  @Test
  void inAFolder(@TempDir Path folder) throws Exception {
    damageBetweenBackups(
        new Location("backups", "file://" + folder.toRealPath(), Map.of()), new Random(SEED));
  }

  @Test
  void onMinio(@TempDir Path folder) throws Exception {
    try (var store = new MinioTestServer(folder)) {
      damageBetweenBackups(store.location("backups"), new Random(-SEED));
    }
  }

  @Test
  void aFileThatOnlyAnOlderBackupNeedsIsMendedOrElseThatBackupDoesNotCount(@TempDir Path folder)
      throws Exception {
    var location = new Location("backups", "file://" + folder.toRealPath(), Map.of());
    ObjectStore store = ObjectStore.of(location);
    String files = location.url() + "/files/";
    try (var cluster = new BackupTestCluster(location)) {
      cluster.sql.execute("CREATE TABLE a AS SELECT 1 AS k");
      cluster.backUp(9);
      Set<String> ofA = urlsUnder(store, files);
      cluster.sql.execute("CREATE TABLE b AS SELECT 2 AS k");
      cluster.backUp(9);
      String ofB = Iterables.getOnlyElement(Sets.difference(urlsUnder(store, files), ofA));
      Path copy = folder.resolve("files").resolve(ofB.substring(files.length()));
      byte[] whole = Files.readAllBytes(copy);
      List<String> older = cluster.folder.names();

      cluster.sql.execute("DROP TABLE b");
      damage(store, ofB, Damage.FLIP, new Random(SEED));
      assertThat(cluster.backUp(9)).doesNotContain("cannot be restored");
      assertThat(copy).hasBinaryContent(whole);

      cluster.sql.execute("PURGE TABLE b");
      String attempt = copy.getFileName().toString().replaceFirst("-.*", "-");
      for (String worker : List.of("worker-0", "worker-1")) {
        File held = cluster.sql.folder().resolve(worker).resolve("files").toFile();
        for (int waits = 0;
            Objects.requireNonNull(held.list((_, name) -> name.startsWith(attempt))).length > 0;
            waits++) {
          assertThat(waits).as("waits for the purged file to go").isLessThan(1200);
          Thread.sleep(100);
        }
      }
      damage(store, ofB, Damage.FLIP, new Random(SEED));
      assertThat(cluster.backUp(3)).contains(older.getLast() + " cannot be restored", ofB);
      assertThat(cluster.folder.names()).contains(older.getFirst());
    }
  }

  @Test
  void aRestoreNamesTheDamagedFile(@TempDir Path folder) throws Exception {
    var location = new Location("backups", "file://" + folder.toRealPath(), Map.of());
    ObjectStore store = ObjectStore.of(location);
    try (var lost = new BackupTestCluster(location)) {
      lost.sql.execute("CREATE TABLE a AS SELECT 1 AS k");
      lost.backUp(1);
    }
    String file = Iterables.getOnlyElement(urlsUnder(store, location.url() + "/files/"));
    damage(store, file, Damage.FLIP, new Random(SEED));

    try (var heir = new BackupTestCluster(location)) {
      assertThatThrownBy(heir::restore).hasMessageContaining(file + " is damaged");
    }
  }

  private static Set<String> urlsUnder(ObjectStore store, String prefix) {
    Set<String> urls = new ConcurrentSkipListSet<>();
    store.list(prefix, object -> urls.add(object.url()));
    return urls;
  }

  private static void damageBetweenBackups(Location location, Random random) throws Exception {
    ObjectStore store = ObjectStore.of(location);
    try (var cluster = new BackupTestCluster(location)) {
      for (String table : List.of("a", "b", "c")) {
        cluster.sql.execute(
            "CREATE TABLE %s PARTITIONED BY HASH (k) PARTITIONS 4 AS SELECT g AS k, md5('%1$s' || g) AS v FROM generate_series(1, 900) g"
                .formatted(table));
        cluster.sql.execute("DELETE FROM " + table + " WHERE k % 50 = 0");
      }
      cluster.backUp(2);
      for (int round = 0; round < ROUNDS; round++) {
        damageSome(store, location.url() + "/files/", random);
        if (round % 2 == 1) {
          damageSome(store, location.url() + "/catalogs/", random);
        }
        cluster.sql.execute("UPDATE a SET v = 'changed' WHERE k = " + (round + 1));
        cluster.backUp(1 + random.nextInt(3));

        try (var restored = new BackupTestCluster(location)) {
          restored.restore();
          assertThat(restored.sql.rows(ROWS))
              .as("round %d", round)
              .hasSize(3 * 882)
              .isEqualTo(cluster.sql.rows(ROWS));
        }
      }
    }
  }

  /** Deals the kinds of damage out in turn, so that each is met. */
  private static void damageSome(ObjectStore store, String prefix, Random random) {
    List<String> urls = new ArrayList<>(urlsUnder(store, prefix));
    assertThat(urls).isNotEmpty();
    Collections.shuffle(urls, random);
    for (int i = 0; i < urls.size(); i++) {
      damage(store, urls.get(i), Damage.values()[i % Damage.values().length], random);
    }
  }

  private static void damage(ObjectStore store, String url, Damage damage, Random random) {
    byte[] bytes;
    try (ObjectReader reader = store.open(store.find(url).orElseThrow())) {
      bytes = reader.read(0, (int) reader.object().size());
    }
    int position = random.nextInt(bytes.length);
    switch (damage) {
      case FLIP -> {
        bytes[position] ^= 1;
        store.publish(url, store.prepare(url, bytes));
      }
      case TRUNCATE ->
          store.publish(
              url, store.prepare(url, Arrays.copyOf(bytes, random.nextBoolean() ? position : 0)));
      case LENGTHEN ->
          store.publish(url, store.prepare(url, Arrays.copyOf(bytes, bytes.length + 1)));
      case DELETE -> store.delete(url);
      case NONE -> {}
    }
  }
}
