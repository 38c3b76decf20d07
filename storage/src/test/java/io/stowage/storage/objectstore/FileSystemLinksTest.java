package io.stowage.storage.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Somebody who can write to a location's folders puts links to a closed folder in their place. */
class FileSystemLinksTest {
  private Path lake;
  private Path in;
  private Path closed;
  private ObjectStore store;

  @BeforeEach
  void createFolders(@TempDir Path temporary) throws IOException {
    lake = temporary.toRealPath().resolve("lake");
    in = Files.createDirectories(lake.resolve("in"));
    closed = Files.createDirectory(lake.resolveSibling("closed"));
    Files.writeString(in.resolve("file"), "public");
    Files.writeString(closed.resolve("file"), "secret");
    Files.writeString(closed.resolve("other"), "secret");
    store = storeAt(lake);
  }

  @Test
  void aHandleKeepsItsFolderAndFollowsNoLink() throws IOException {
    try (PathHandle folder = PathHandle.open(in)) {
      swapForLink();
      assertThat(Files.readString(folder.path().resolve("file"))).isEqualTo("public");
    }
    assertThatThrownBy(() -> PathHandle.open(in)).isInstanceOf(NoSuchFileException.class);
    assertThatThrownBy(() -> PathHandle.open(in.resolve("file")))
        .isInstanceOf(NoSuchFileException.class);
    assertThatThrownBy(() -> PathHandle.createFolders(in.resolve("new")))
        .isInstanceOf(NoSuchFileException.class);
    assertThat(closed.toFile().list()).containsExactlyInAnyOrder("file", "other");
  }

  @Test
  void anAbandonedFileIsNotDeletedThroughALink() throws IOException {
    PendingObject pending = store.create(url(in.resolve("new")));
    String hidden = in.toFile().list((_, name) -> name.startsWith("."))[0];
    Files.writeString(closed.resolve(hidden), "secret");
    swapForLink();
    ignoringRefusal(pending::close);
    assertThat(closed.resolve(hidden)).exists();
  }

  @Test
  void nothingOutsideIsTouchedWhileAFolderAndALinkChangePlaces() throws Exception {
    Path link = Files.createSymbolicLink(lake.resolve("link"), closed);
    AtomicBoolean done = new AtomicBoolean();
    FutureTask<Boolean> swapping =
        new FutureTask<>(
            () -> {
              for (int turn = 0; !done.get(); turn++) {
                // The store creates the folder again if it finds none.
                Path aside = lake.resolve("aside" + turn);
                if (moved(in, aside) && moved(link, in)) {
                  moved(in, link);
                }
                moved(aside, in);
              }
              return true;
            });
    new Thread(swapping).start();
    List<String> seen = new ArrayList<>();
    try {
      for (int i = 0; i < 3000; i++) {
        String made = url(in.resolve("folder" + i + "/made"));
        ignoringRefusal(() -> seen.add(read(url(in.resolve("file")))));
        ignoringRefusal(() -> store.list(url(in) + "/o", file -> seen.add(file.url())));
        ignoringRefusal(() -> store.delete(url(in.resolve("other"))));
        ignoringRefusal(() -> store.publish(url(in.resolve("renamed")), "other"));
        if (i % 10 == 0) {
          ignoringRefusal(() -> store.create(made).close());
        }
      }
    } finally {
      done.set(true);
      assertThat(swapping.get()).isTrue();
    }
    assertThat(seen).allMatch("public"::equals);
    assertThat(closed.toFile().list()).containsExactlyInAnyOrder("file", "other");
  }

  @Test
  void theLocationItselfMayBeALinkOfTheNodesAccountOnly() throws IOException {
    Path link = Files.createSymbolicLink(lake.resolve("team"), Path.of("../closed"));
    store = storeAt(link);
    assertThat(read(url(link.resolve("file")))).isEqualTo("secret");

    assumeTrue(Files.getAttribute(lake, "unix:uid").equals(0), "only root can give a link away");
    Files.setAttribute(link, "unix:uid", 65534, LinkOption.NOFOLLOW_LINKS);
    assertThatThrownBy(() -> read(url(link.resolve("file"))))
        .hasMessageContaining("permission denied");
  }

  private void swapForLink() throws IOException {
    Files.move(in, lake.resolve("aside"));
    Files.createSymbolicLink(in, closed);
  }

  private static boolean moved(Path from, Path to) {
    try {
      Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private String read(String url) {
    try (ObjectReader reader = store.open(new StoredObject(url, 6, ""))) {
      return new String(reader.read(0, 6), UTF_8);
    }
  }

  private static void ignoringRefusal(Runnable action) {
    try {
      action.run();
    } catch (StowageException _) {
      // It met the link, or the moment at which the folder was away.
    }
  }

  private static ObjectStore storeAt(Path folder) {
    return ObjectStore.of(new Location("lake", url(folder), Map.of()));
  }

  private static String url(Path path) {
    return ExternalUrls.canonical(path.toString());
  }
}
