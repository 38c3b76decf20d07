package io.stowage.coordinator.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.storage.external.FolderMarkers;
import io.stowage.storage.objectstore.ConcurrentFileActions;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.List;
import java.util.SortedSet;
import java.util.regex.Matcher;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Looks into the folders above some files, for the markers that keep them from being read. */
final class EnclosingFolders {
  private EnclosingFolders() {}

  static ForeignFolderCheck lookAbove(ObjectStore store, List<String> urls, int globFrom) {
    ForeignFolderCheck check = new ForeignFolderCheck();
    List<String> folders = foldersAbove(store, urls, globFrom).toList();
    try {
      check.lookInto(store, folders);
    } catch (StowageException e) {
      // The user has named none of the paths that were looked at.
      throw e.state() == SqlState.IO_ERROR
          ? new StowageException(
              e.state(), "could not read %s: %s".formatted(urls.getFirst(), e.getMessage()), e)
          : e;
    }
    return check;
  }

  static void requireNoLogAbove(ObjectStore store, List<String> urls, int globFrom) {
    requireNoLogIn(store, foldersAbove(store, urls, globFrom));
  }

  private static void requireNoLogIn(ObjectStore store, Stream<String> folders) {
    ConcurrentFileActions.forEach(
        folders
            .flatMap(
                folder -> FolderMarkers.TABLE_LOGS.keySet().stream().map(log -> folder + "/" + log))
            .toList(),
        log -> {
          if (store.isFolder(log)) {
            throw refusalFor(log);
          }
        });
  }

  static void requireComplete(ObjectStore store, List<String> folders) {
    ConcurrentFileActions.forEach(
        folders,
        folder -> {
          if (store.find(folder + "/" + FolderMarkers.INCOMPLETE).isPresent()) {
            throw FolderMarkers.refusal(folder, FolderMarkers.INCOMPLETE);
          }
        });
  }

  /** The folders within the location whose markers the listings of some URLs do not see. */
  private static Stream<String> foldersAbove(ObjectStore store, List<String> urls, int globFrom) {
    return urls.stream().flatMap(url -> foldersAbove(store, url, globFrom)).distinct();
  }

  private static Stream<String> foldersAbove(ObjectStore store, String url, int globFrom) {
    Matcher wildcard = FileGlob.WILDCARD.matcher(url);
    String fixed =
        wildcard.find(endOfLiteralFolders(store, url, globFrom))
            ? url.substring(0, wildcard.start())
            : url;
    return foldersIn(fixed, globFrom);
  }

  private static Stream<String> foldersIn(String url, int from) {
    return IntStream.range(from, url.length())
        .filter(at -> url.charAt(at) == '/')
        .mapToObj(at -> url.substring(0, at));
  }

  /** A file that is reached through a link is held to the markers above its real URL too. */
  static void requirePlainTargets(
      ObjectStore store, SortedSet<String> targets, int locationLength) {
    List<String> folders =
        targets.stream().flatMap(target -> foldersIn(target, locationLength)).distinct().toList();
    ForeignFolderCheck check = new ForeignFolderCheck();
    check.lookInto(store, folders);
    check.requireNoneOf(targets);
    requireNoLogIn(store, folders.stream());
    requireComplete(
        store,
        targets.stream()
            .filter(target -> FolderMarkers.isPartOfCopy(ExternalUrls.nameOf(target)))
            .map(FolderMarkers::folderOfCopy)
            .distinct()
            .toList());
  }

  static StowageException refusalFor(String marker) {
    return FolderMarkers.refusal(ExternalUrls.folderOf(marker), ExternalUrls.nameOf(marker));
  }

  /** A folder that is really called {@code run[1]} is meant by that name. */
  static int endOfLiteralFolders(ObjectStore store, String url, int globFrom) {
    int end = globFrom;
    for (Matcher wildcard = FileGlob.WILDCARD.matcher(url); wildcard.find(end); ) {
      int next = (url + "/").indexOf('/', wildcard.start());
      if (url.substring(end, next).contains("*") || !store.isFolder(url.substring(0, next))) {
        break;
      }
      end = next;
    }
    return end;
  }
}
