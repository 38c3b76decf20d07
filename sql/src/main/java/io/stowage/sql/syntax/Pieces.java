package io.stowage.sql.syntax;

import io.stowage.sql.text.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The pieces written so far, with a way back to the start of the last operand. */
final class Pieces {
  private final List<Piece> pieces = new ArrayList<>();

  void add(Piece piece) {
    pieces.add(piece);
  }

  void add(Token token, String... texts) {
    for (String text : texts) {
      add(Piece.of(text, token));
    }
  }

  boolean endsOperand() {
    return !pieces.isEmpty() && pieces.getLast().endsOperand();
  }

  /**
   * Makes the last operand the first argument of a call.
   *
   * @param signed whether a sign before it belongs to it
   * @param tighter the operators that bind more tightly, and so extend it to the left
   */
  void openCall(String function, Token at, boolean signed, Set<String> tighter) {
    if (!endsOperand()) {
      throw at.syntaxError();
    }
    int start = operandStart(pieces.size() - 1);
    while (start > 1) {
      boolean binary = pieces.get(start - 2).endsOperand();
      if (binary && tighter.contains(pieces.get(start - 1).text())) {
        start = operandStart(start - 2);
      } else if (!binary && signed && (is(start - 1, "-") || is(start - 1, "+"))) {
        start--;
      } else {
        break;
      }
    }
    pieces.addAll(start, List.of(Piece.name(function, at), Piece.of("(", at)));
    add(at, ",");
  }

  /** For a frame's offset, which the grammar does not let start with a call. */
  void parenthesizeOperand(Token at) {
    pieces.add(operandStart(pieces.size() - 1), Piece.of("(", at));
    add(at, ")");
  }

  /** Takes back the parenthesis that closed the last call, so that more arguments can follow. */
  void reopenCall(Token at) {
    if (!is(pieces.size() - 1, ")")) {
      throw at.syntaxError();
    }
    pieces.removeLast();
    if (!is(pieces.size() - 1, "(")) {
      add(at, ",");
    }
  }

  /** A text argument that the user did not write, for what a keyword said. */
  void addText(Token at, String text) {
    add(at.standIn(Token.Kind.STRING, text), Piece.CONSTANT);
  }

  List<Piece> toList() {
    return List.copyOf(pieces);
  }

  private int operandStart(int last) {
    int start = is(last, ")") ? opening(last, "(", ")") : opening(last, "case", "end");
    if (is(start, "(")
        && start > 0
        && (pieces.get(start - 1).isName() || is(start - 1, "exists"))) {
      start--;
    }
    boolean continues = is(start - 1, ".") || is(start - 1, "over") || is(start - 1, "filter");
    return continues && start > 1 ? operandStart(start - 2) : start;
  }

  private int opening(int last, String open, String close) {
    int index = last;
    for (int depth = is(last, close) ? 1 : 0; depth > 0 && index > 0; ) {
      index--;
      depth += is(index, close) ? 1 : is(index, open) ? -1 : 0;
    }
    return index;
  }

  private boolean is(int index, String text) {
    return index >= 0 && pieces.get(index).is(text);
  }
}
