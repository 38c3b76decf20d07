package io.stowage.catalog.paging;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.stream.Stream;

/**
 * A sorted map of bytes for state that is large and seldom read. Only the first key of each page
 * stays in the heap, and the {@link BytePager} keeps the rest.
 *
 * <p>It is a B-tree whose nodes never change, so a change copies one page and the path to it, and a
 * {@link #copy} costs nothing. Pages depend only on the order of the changes, and go into a
 * snapshot as they are. One thread at a time may use a map.
 */
public final class PagedSortedMap {
  private static final int MOST_CHILDREN = 64;

  /** Most changes are to a few pages, whose passing states need never reach the disk. */
  private static final int MOST_FRESH_PAGES = 64;

  /** A key and its value. */
  public record Entry(PageKey key, ByteString value) {}

  /** A page, or else some nodes and the first page below them. */
  private record TreeNode(SortedPage first, List<TreeNode> children) {
    static TreeNode of(SortedPage page) {
      return new TreeNode(page, List.of());
    }

    /** The last child that does not start after the key, or else the first. */
    int childFor(PageKey key) {
      int found =
          Collections.binarySearch(
              Lists.transform(children, child -> child.first.firstKey()),
              key.bytes,
              Arrays::compareUnsigned);
      return found >= 0 ? found : Math.max(0, -found - 2);
    }
  }

  private final SequencedSet<SortedPage> fresh = new LinkedHashSet<>();
  private Optional<TreeNode> root = Optional.empty();
  private long bytes;

  /** Collects the {@link #pages} of a stored map. */
  public static final class Loader {
    private final List<SortedPage> pages = new ArrayList<>();

    public void add(byte[] page) {
      pages.add(new SortedPage(page));
      pages.getLast().pageOut();
    }

    public PagedSortedMap build() {
      var map = new PagedSortedMap();
      map.root = rootOf(pages.stream().map(TreeNode::of).toList());
      map.bytes = pages.stream().mapToLong(SortedPage::length).sum();
      return map;
    }
  }

  /** A map with the same entries, which changes apart from this one. */
  public PagedSortedMap copy() {
    var copy = new PagedSortedMap();
    copy.root = root;
    copy.bytes = bytes;
    return copy;
  }

  /** The size of its pages. */
  public long bytes() {
    return bytes;
  }

  public Iterator<byte[]> pages() {
    return Iterators.transform(pagesFrom(new PageKey(new byte[0]), true), SortedPage::bytes);
  }

  public Optional<ByteString> get(PageKey key) {
    return root.flatMap(
        top -> {
          TreeNode node = top;
          while (!node.children.isEmpty()) {
            node = node.children.get(node.childFor(key));
          }
          return node.first.get(key.bytes);
        });
  }

  public void put(PageKey key, byte[] value) {
    change(key, Optional.of(UnsafeByteOperations.unsafeWrap(value)));
  }

  /** Adds a key that says all by itself. */
  public void add(PageKey key) {
    change(key, Optional.of(ByteString.EMPTY));
  }

  public void remove(PageKey key) {
    if (get(key).isPresent()) {
      change(key, Optional.empty());
    }
  }

  /** The entries with this prefix. This and the other streams are lazy, and see no later change. */
  public Stream<Entry> under(PageKey prefix) {
    return between(prefix, prefix.end());
  }

  public Stream<Entry> between(PageKey from, PageKey before) {
    return Streams.stream(
            Iterators.concat(
                Iterators.transform(
                    pagesFrom(from, true), page -> page.entriesFrom(from).iterator())))
        .takeWhile(entry -> entry.key.isBefore(before));
  }

  /** The entries with this prefix, last first. */
  public Stream<Entry> descendingUnder(PageKey prefix) {
    PageKey end = prefix.end();
    return Streams.stream(
            Iterators.concat(
                Iterators.transform(
                    pagesFrom(end, false), page -> page.entriesBefore(end).iterator())))
        .takeWhile(entry -> !entry.key.isBefore(prefix));
  }

  private Iterator<SortedPage> pagesFrom(PageKey key, boolean ascending) {
    return root.map(top -> pagesFrom(top, key, ascending)).orElse(Collections.emptyIterator());
  }

  private static Iterator<SortedPage> pagesFrom(TreeNode node, PageKey key, boolean ascending) {
    if (node.children.isEmpty()) {
      return Iterators.singletonIterator(node.first);
    }
    int start = node.childFor(key);
    List<TreeNode> rest =
        ascending
            ? node.children.subList(start, node.children.size())
            : node.children.subList(0, start + 1).reversed();
    return Iterators.concat(
        Iterators.transform(rest.iterator(), child -> pagesFrom(child, key, ascending)));
  }

  private void change(PageKey key, Optional<ByteString> value) {
    root =
        rootOf(
            root.map(top -> changed(top, key, value))
                .orElseGet(() -> inPlaceOf(0, SortedPage.ofOne(key.bytes, value))));
    while (fresh.size() > MOST_FRESH_PAGES) {
      fresh.removeFirst().pageOut();
    }
  }

  private List<TreeNode> changed(TreeNode node, PageKey key, Optional<ByteString> value) {
    if (node.children.isEmpty()) {
      fresh.remove(node.first);
      return inPlaceOf(node.first.length(), node.first.changed(key.bytes, value));
    }
    int child = node.childFor(key);
    List<TreeNode> children = new ArrayList<>(node.children);
    children.addAll(child, changed(children.remove(child), key, value));
    return parentsOf(children);
  }

  private List<TreeNode> inPlaceOf(int oldBytes, List<SortedPage> pages) {
    fresh.addAll(pages);
    bytes += pages.stream().mapToLong(SortedPage::length).sum() - oldBytes;
    return pages.stream().map(TreeNode::of).toList();
  }

  private static Optional<TreeNode> rootOf(List<TreeNode> nodes) {
    return nodes.size() <= 1 ? nodes.stream().findFirst() : rootOf(parentsOf(nodes));
  }

  private static List<TreeNode> parentsOf(List<TreeNode> nodes) {
    return Lists.partition(
            nodes, nodes.size() <= MOST_CHILDREN ? MOST_CHILDREN : MOST_CHILDREN / 2 + 1)
        .stream()
        .map(children -> new TreeNode(children.getFirst().first, List.copyOf(children)))
        .toList();
  }
}
