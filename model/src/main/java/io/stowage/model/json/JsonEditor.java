package io.stowage.model.json;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.ValueBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Writes changed copies of JSON values, without spaces. They may have a key twice until they are
 * normalized.
 */
public final class JsonEditor {
  private final ValueBuffer out;

  /** What is done at the end of a path. */
  public enum Edit {
    REPLACE,
    /** Replaces the value, or adds it if it is missing. */
    SET,
    INSERT_BEFORE,
    INSERT_AFTER,
    DELETE
  }

  private record Change(List<Optional<String>> path, Edit edit, JsonSpan value) {
    boolean addsAt(int depth) {
      return depth == path.size() - 1 && edit != Edit.REPLACE && edit != Edit.DELETE;
    }
  }

  public JsonEditor(ValueBuffer out) {
    this.out = out;
  }

  /** Two objects are merged. Of any other two, each that is no array counts as one element. */
  public void concat(JsonSpan a, JsonSpan b) {
    boolean objects = a.isObject() && b.isObject();
    out.put(objects ? '{' : '[');
    for (JsonSpan side : List.of(a, b)) {
      if (objects || side.isArray()) {
        copyMembers(side, _ -> true);
      } else {
        addElement(side);
      }
    }
    out.put(objects ? '}' : ']');
  }

  /** Leaves out the keys of an object, or the strings of an array, that are among these texts. */
  public void without(JsonSpan json, Predicate<JsonSpan> isListed) {
    requireContainer(json, "delete from");
    out.put(json.first());
    copyMembers(json, isListed.negate());
    close(json);
  }

  /** Leaves out every field whose value is null. */
  public void stripNulls(JsonSpan json) {
    stripNulls(json, 0);
  }

  private void stripNulls(JsonSpan json, int depth) {
    if (json.isScalar()) {
      json.writeTo(out);
      return;
    }
    out.put(json.first());
    for (JsonMembers members = json.members(); members.next(); ) {
      if (json.isArray() || !members.value().isNull()) {
        startMember(json, members);
        stripNulls(members.value(), JsonText.deeper(depth));
      }
    }
    close(json);
  }

  /** As {@code jsonb_set}, {@code jsonb_insert} and {@code #-} do. A step that is NULL is empty. */
  public void edit(JsonSpan json, List<Optional<String>> path, Edit edit, JsonSpan value) {
    requireContainer(json, "change a path in");
    Change change = new Change(path, edit, value);
    if (path.isEmpty() || (!change.addsAt(path.size() - 1) && !json.members().next())) {
      json.writeTo(out);
    } else {
      editWithin(json, change, 0);
    }
  }

  private void editWithin(JsonSpan json, Change change, int depth) {
    String step =
        change
            .path()
            .get(depth)
            .orElseThrow(() -> badStep(SqlState.NULL_VALUE_NOT_ALLOWED, depth, "null"));
    if (json.isScalar()) {
      json.writeTo(out);
      return;
    }
    out.put(json.first());
    if (json.isObject()) {
      editObject(json, step.getBytes(StandardCharsets.UTF_8), change, depth);
    } else {
      long index =
          JsonText.index(step)
              .orElseThrow(
                  () -> badStep(SqlState.INVALID_TEXT_REPRESENTATION, depth, "not an integer"));
      editArray(json, index < 0 ? index + json.size() : index, change, depth);
    }
    close(json);
  }

  private void editObject(JsonSpan object, byte[] key, Change change, int depth) {
    boolean found = false;
    for (JsonMembers fields = object.members(); fields.next(); ) {
      if (!fields.key().spells(key, 0, key.length)) {
        copyMember(object, fields);
      } else if (change.addsAt(depth) && change.edit() != Edit.SET) {
        throw new StowageException(
            SqlState.INVALID_PARAMETER_VALUE, "cannot replace existing key; use jsonb_set");
      } else {
        found = true;
        editMember(object, fields, change, depth);
      }
    }
    if (!found && change.addsAt(depth)) {
      separate();
      JsonbWriter.quote(key, 0, key.length, out);
      out.put(':');
      change.value().writeTo(out);
    }
  }

  private void editArray(JsonSpan array, long index, Change change, int depth) {
    if (index < 0 && change.addsAt(depth)) {
      addElement(change.value());
    }
    int position = 0;
    for (JsonMembers elements = array.members(); elements.next(); position++) {
      if (position == index) {
        editMember(array, elements, change, depth);
      } else {
        copyMember(array, elements);
      }
    }
    if (index >= position && change.addsAt(depth)) {
      addElement(change.value());
    }
  }

  private void editMember(JsonSpan container, JsonMembers member, Change change, int depth) {
    if (depth < change.path().size() - 1) {
      startMember(container, member);
      editWithin(member.value(), change, JsonText.deeper(depth));
      return;
    }
    switch (change.edit()) {
      case REPLACE, SET -> {
        startMember(container, member);
        change.value().writeTo(out);
      }
      case INSERT_BEFORE -> List.of(change.value(), member.value()).forEach(this::addElement);
      case INSERT_AFTER -> List.of(member.value(), change.value()).forEach(this::addElement);
      case DELETE -> {}
    }
  }

  private void copyMembers(JsonSpan container, Predicate<JsonSpan> keepsLabel) {
    for (JsonMembers members = container.members(); members.next(); ) {
      if (keepsLabel.test(members.label())) {
        copyMember(container, members);
      }
    }
  }

  private void copyMember(JsonSpan container, JsonMembers member) {
    startMember(container, member);
    member.value().writeTo(out);
  }

  private void addElement(JsonSpan element) {
    separate();
    element.writeTo(out);
  }

  private void startMember(JsonSpan container, JsonMembers member) {
    separate();
    if (container.isObject()) {
      member.key().writeTo(out);
      out.put(':');
    }
  }

  private void separate() {
    byte last = out.bytes()[out.size() - 1];
    if (last != '{' && last != '[') {
      out.put(',');
    }
  }

  private void close(JsonSpan container) {
    out.put(container.isObject() ? '}' : ']');
  }

  private static void requireContainer(JsonSpan json, String action) {
    if (json.isScalar()) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE, "cannot %s a scalar".formatted(action));
    }
  }

  private static StowageException badStep(SqlState state, int depth, String what) {
    return new StowageException(
        state, "path element at position %d is %s".formatted(depth + 1, what));
  }
}
