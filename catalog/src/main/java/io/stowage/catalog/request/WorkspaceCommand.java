package io.stowage.catalog.request;

import io.stowage.catalog.node.CoordinatorId;
import io.stowage.model.schema.SessionScope;

/**
 * Opens and closes workspaces, which hold objects that only one session sees. The catalog closes a
 * dead coordinator's workspaces by itself.
 */
public sealed interface WorkspaceCommand extends CatalogCommand<Long> {
  /**
   * Answers with the workspace's number, or with 0 if the coordinator has been declared dead.
   *
   * @param token unique to this workspace, so that sending the command again opens no second one
   */
  record OpenWorkspace(String token, CoordinatorId coordinator) implements WorkspaceCommand {}

  /** Drops all that is in a workspace. Answers with its number, or with 0 if it is not open. */
  record CloseWorkspace(String token) implements WorkspaceCommand {}

  /**
   * Gives a transaction's copies the rows that others have appended since, as a job's Begin does.
   * Answers with the transaction's number, or with 0 if it is not open.
   */
  record CatchUp(SessionScope scope) implements WorkspaceCommand {}
}
