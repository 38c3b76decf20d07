package io.stowage.model.external;

/**
 * An external file that is complete, but not yet visible at its URL.
 *
 * @param token what its store needs to publish it
 */
public record WrittenObject(String url, String token, long size, long rows) {}
