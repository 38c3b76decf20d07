/**
 * What can be asked of a worker, by coordinators and by its peers, whatever carries the question.
 */
@NullMarked
package io.stowage.protocol.link;

import org.jspecify.annotations.NullMarked;
