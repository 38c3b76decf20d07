package io.stowage.protocol.wire;

import java.util.ArrayList;
import java.util.List;

/** Rebuilds a tree from its nodes, listed children first. */
final class PostfixTreeBuilder<T> {
  private final List<T> stack = new ArrayList<>();

  void push(T node) {
    stack.add(node);
  }

  /** The children of the node that comes next. */
  List<T> pop(int count) {
    if (count < 0 || count > stack.size()) {
      throw ValueMessageCodec.missing("child of a node");
    }
    List<T> top = stack.subList(stack.size() - count, stack.size());
    List<T> children = List.copyOf(top);
    top.clear();
    return children;
  }

  T root() {
    if (stack.size() != 1) {
      throw ValueMessageCodec.missing("root of a tree");
    }
    return stack.getFirst();
  }
}
