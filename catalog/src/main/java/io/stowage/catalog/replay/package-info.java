/**
 * What the commands of earlier releases did, kept only so that their stored logs can be replayed.
 */
@NullMarked
package io.stowage.catalog.replay;

import org.jspecify.annotations.NullMarked;
