package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.sql.parser.FunctionSignature;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a statement about {@code fee(date)} from changing {@code fee(int)}. The catalog goes by
 * names alone.
 */
record FunctionSignatureCheck(CoordinatorContext context, StatementRequest request) {
  /** Throws if the statement lists other types than a function has. */
  void requireMatches() {
    List<FunctionSignature> wrong = mismatches();
    if (!wrong.isEmpty()) {
      throw wrong.getFirst().missing();
    }
  }

  /** Likewise, except that DROP ... IF EXISTS passes over such a function. */
  SchemaCommand checked(SchemaCommand command) {
    if (command instanceof SchemaCommand.DropObjects drop && drop.ifExists()) {
      List<String> names = new ArrayList<>(drop.names());
      mismatches().forEach(other -> names.remove(other.name()));
      listed().stream()
          .filter(signature -> !isMismatch(signature) && !names.contains(signature.name()))
          .forEach(own -> names.add(own.name()));
      return new SchemaCommand.DropObjects(drop.kind(), names, true, drop.cascade());
    }
    requireMatches();
    return command;
  }

  private List<FunctionSignature> mismatches() {
    return listed().stream().filter(this::isMismatch).toList();
  }

  private List<FunctionSignature> listed() {
    return request.statement().names().anyMatch(name -> name.endsWith(ObjectNames.FUNCTION_MARK))
        ? FunctionSignature.listedIn(request.statement().text(), request.jobSettings().resolution())
        : List.of();
  }

  private boolean isMismatch(FunctionSignature signature) {
    var need = new RequiredPrivilege(signature.name(), RequiredPrivilege.Right.NONE);
    return context
        .catalogFor(request.jobSettings())
        .call(new CatalogQuery.ReadTables(request.jobSettings().user(), List.of(need)))
        .views()
        .stream()
        .anyMatch(view -> view.isFunction() && !signature.describes(view));
  }
}
