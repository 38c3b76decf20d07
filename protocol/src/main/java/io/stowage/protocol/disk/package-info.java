/** What workers and coordinators both ask of their own disks. */
@NullMarked
package io.stowage.protocol.disk;

import org.jspecify.annotations.NullMarked;
