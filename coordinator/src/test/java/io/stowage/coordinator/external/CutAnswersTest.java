package io.stowage.coordinator.external;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.job.Publication;
import io.stowage.coordinator.external.CuttingProxy.Cut;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.model.external.WrittenObject;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Wherever one answer of MinIO breaks off, it is asked for again, and nothing is missed. */
class CutAnswersTest {
  private static final byte[] CONTENTS = "1,Leeds\n".repeat(150).getBytes(UTF_8);
  private static final String BARE_SUCCESS = "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n";
  private static final int RANDOM_CUTS = Integer.getInteger("seeds", 8);
  private static final List<String> REQUESTS =
      List.of(
          "HEAD .*",
          "GET [^?]*",
          "GET .*list-type.*",
          "GET .*uploads.*",
          "GET .*uploadId.*",
          "POST .*uploads.*",
          "PUT .*partNumber.*",
          "POST .*uploadId.*",
          "DELETE .*uploadId.*",
          "DELETE [^?]*");

  @TempDir Path folder;

  @Test
  void noReadIsShortAndNoPublishedFileIsMissing() throws IOException {
    try (MinioTestServer minio = new MinioTestServer(folder)) {
      Location direct = minio.location("lake");
      try (var proxy = new CuttingProxy(direct.option(Location.ENDPOINT).orElseThrow())) {
        ObjectStore store = behind(proxy, direct);
        Random random = new Random(1);
        for (String request : REQUESTS) {
          for (Cut cut : cutsOf(request, random)) {
            proxy.arm(cut);
            writeReadAndDelete(store, ObjectStore.of(direct), request);
            assertThat(proxy.hasCut()).as(request).isTrue();
          }
        }
      }
    }
  }

  @Test
  void aFolderThatIsConfirmedHasAllItsFiles() throws IOException {
    try (MinioTestServer minio = new MinioTestServer(folder)) {
      Location direct = minio.location("lake");
      try (var proxy = new CuttingProxy(direct.option(Location.ENDPOINT).orElseThrow())) {
        ObjectStore store = behind(proxy, direct);
        Random random = new Random(1);
        int folders = 0;
        for (String request : List.of("PUT .*/part-.*partNumber.*", "POST .*/part-.*uploadId.*")) {
          for (Cut cut : cutsOf(request, random)) {
            String url = "s3://lake/out" + folders++;
            proxy.arm(cut);
            assertThat(publishThreeFiles(new CopyFolder(store, url)))
                .isEqualTo(StartedPublication.Outcome.PUBLISHED);
            assertThat(proxy.hasCut()).as(request).isTrue();
            List<Long> sizes = new ArrayList<>();
            ObjectStore.of(direct).list(url + "/part-", file -> sizes.add(file.size()));
            assertThat(sizes).as(request).hasSize(3).containsOnly((long) CONTENTS.length);
          }
        }
      }
    }
  }

  private static StartedPublication.Outcome publishThreeFiles(CopyFolder out) {
    String id = "aaaaaaaaaaaa";
    List<WrittenObject> files =
        Stream.of(0, 1, 2)
            .map(task -> out.partPrefix(id) + task + "-0.csv")
            .map(
                url ->
                    new WrittenObject(
                        url, out.store().prepare(url, CONTENTS), 1, 1, List.of(), List.of()))
            .toList();
    var recorded = new Publication.Folder("lake", out.url(), 3, id, files.size(), false);
    return new FolderPublication(recorded, out.store(), "job", () -> {}, () -> {})
        .publish(files, false, () -> {});
  }

  private static List<Cut> cutsOf(String request, Random random) {
    List<Cut> cuts = new ArrayList<>();
    if (!request.startsWith("DELETE")) {
      cuts.add(new Cut(request, false, _ -> BARE_SUCCESS));
    }
    for (String end : List.of("HTTP/1.1 20", "Content-Length: \\d", "ETag: \"..", "\r\n\r\n")) {
      cuts.add(new Cut(request, true, all -> all.replaceFirst("(?is)(" + end + ").*", "$1")));
    }
    for (int round = 0; round < RANDOM_CUTS; round++) {
      double share = random.nextDouble();
      cuts.add(new Cut(request, true, all -> all.substring(0, (int) (share * all.length()))));
    }
    return cuts;
  }

  private static void writeReadAndDelete(ObjectStore store, ObjectStore direct, String request) {
    String url = "s3://lake/out/a.csv";
    String token = store.prepare(url, CONTENTS);
    String witness = store.prepare(url, new byte[0]);
    assertThat(store.isPending(url, token)).as(request).isTrue();
    store.publishUnderOwnName(url, token);
    StoredObject file = direct.find(url).orElseThrow();
    assertThat(store.find(url)).as(request).contains(file);
    List<StoredObject> listed = new ArrayList<>();
    store.list("s3://lake/out/", listed::add);
    assertThat(listed).as(request).containsExactly(file);
    try (ObjectReader reader = store.open(file)) {
      assertThat(reader.read(0, (int) file.size())).as(request).isEqualTo(CONTENTS);
    }
    direct.publish(url, direct.prepare(url, CONTENTS), witness);
    assertThat(store.isMarked(url, witness)).as(request).isTrue();
    store.discardWitness(url, witness);
    assertThat(direct.isPending(url, witness)).as(request).isFalse();
    store.delete(url);
    assertThat(direct.find(url)).as(request).isEmpty();
  }

  @Test
  void aCutAnswerDoesNotMakeAnothersFileOurs() throws IOException {
    try (MinioTestServer minio = new MinioTestServer(folder)) {
      Location direct = minio.location("lake");
      try (var proxy = new CuttingProxy(direct.option(Location.ENDPOINT).orElseThrow())) {
        ObjectStore store = behind(proxy, direct);
        for (boolean isTaken : List.of(true, false)) {
          String url = "s3://lake/" + isTaken + ".csv";
          var file =
              new Publication.SingleFile(
                  "lake",
                  url,
                  1,
                  store.prepare(url, CONTENTS),
                  FilePublication.requireAbsent(store, url),
                  "",
                  "");
          if (isTaken) {
            store.publish(url, store.prepare(url, new byte[1]));
          }
          proxy.arm(new Cut("POST .*uploadId.*", true, _ -> "HTTP/1.1 2"));
          assertThat(new FilePublication(file, store).publish(() -> {}))
              .isInstanceOf(
                  isTaken
                      ? StartedPublication.Outcome.NotPublished.class
                      : StartedPublication.Outcome.Published.class);
          assertThat(store.find(url).orElseThrow().size()).isEqualTo(isTaken ? 1 : CONTENTS.length);
        }
      }
    }
  }

  private static ObjectStore behind(CuttingProxy proxy, Location direct) {
    Map<String, String> changed = new HashMap<>(direct.options());
    changed.put(Location.ENDPOINT, proxy.endpoint());
    return ObjectStore.of(new Location(direct.name(), direct.url(), changed));
  }
}
