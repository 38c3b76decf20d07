package io.stowage.storage.objectstore;

import static io.stowage.storage.objectstore.FileSystemObjectStore.PENDING;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Replaces one version of a file, in a file system that cannot compare and rename in one step. It
 * swaps the two files, and then looks at what it has displaced. Another writer's file is swapped
 * back, which leaves all as if that writer had come just after this one.
 *
 * <pre>
 *                         out.csv     hidden
 * another writes          theirs      new
 * swap, expecting old     new         theirs
 * swap, expecting new     theirs      new, which is deleted
 * </pre>
 *
 * <p>No file is deleted but the expected one, or one that a later file has replaced. A swap undoes
 * itself if it is repeated, so whoever swaps first moves the hidden file to a name of its own, its
 * claim. That stops any earlier owner of the job, which may only be paused.
 */
record FileExchange(FileSystemObjectStore store, String url, String token) {
  /** A claim differs from its token in so many characters, and is no longer. */
  private static final int OWN_CHARACTERS = 12;

  /** The version is as in {@link StoredObject#sizeAndVersion}. */
  void replace(String expected) {
    swapIn(claim(token), expected);
  }

  /** Finishes a replacement that has begun to swap, and makes the token of any other work again. */
  void recover(String replaced, String own) {
    List<String> claims = new ArrayList<>();
    store.list(beside(startOfClaims()), file -> claims.add(ExternalUrls.nameOf(file.url())));
    for (String earlier : claims) {
      String claim = claim(earlier);
      String held = versionOf(claim);
      if (held.equals(own)) {
        store.move(beside(claim), beside(token));
      } else if (held.equals(replaced)) {
        store.discard(url, claim);
      } else {
        swapIn(claim, own);
      }
    }
  }

  private void swapIn(String claim, String expected) {
    for (String harmless = expected; ; ) {
      String placed = versionOf(claim);
      if (!store.exchanges(url, claim)) {
        if (store.publishIfAbsent(url, claim)) {
          return;
        }
        if (!store.exchanges(url, claim)) {
          // This file system cannot swap, as NFS cannot.
          store.publish(url, claim);
          return;
        }
      }
      if (versionOf(claim).equals(harmless)) {
        store.discard(url, claim);
        return;
      }
      harmless = placed;
    }
  }

  private String claim(String hidden) {
    String random = UUID.randomUUID().toString();
    String claim =
        startOfClaims() + random.substring(random.length() - OWN_CHARACTERS + 1) + PENDING;
    store.move(beside(hidden), beside(claim));
    return claim;
  }

  private String startOfClaims() {
    return token.substring(0, token.length() - PENDING.length() - OWN_CHARACTERS) + "~";
  }

  /** Empty for what is no file, such as a folder or a link that leaves the location. */
  private String versionOf(String hidden) {
    try {
      return store.findPending(url, hidden).map(StoredObject::sizeAndVersion).orElse("");
    } catch (StowageException e) {
      if (e.state() != SqlState.INSUFFICIENT_PRIVILEGE) {
        throw e;
      }
      return "";
    }
  }

  private String beside(String name) {
    return ExternalUrls.folderOf(url) + "/" + name;
  }
}
