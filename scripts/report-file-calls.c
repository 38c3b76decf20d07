/* Preloaded by publishing-faults. Tells the socket LISTENER of each call that changes or syncs the folders of a job, and waits until that hangs up. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <libgen.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

static void report(const char *when, const char *call, const char *path) {
  int error = errno;
  char real[PATH_MAX] = "", byte;
  const char *name = "";
  /* Files are reached through /proc/self/fd, and may not exist. */
  if (!realpath(path, real) && realpath(dirname(strdupa(path)), real)) name = strrchr(path, '/');
  if (name && strstr(real, "/lake/") && strstr(real, "/job_")) {
    struct sockaddr_un listener = {AF_UNIX, LISTENER};
    int connection = socket(AF_UNIX, SOCK_STREAM, 0);
    if (connect(connection, (struct sockaddr *) &listener, sizeof listener) == 0) {
      dprintf(connection, "%s %s %s%s\n", when, call, real, name);
      while (read(connection, &byte, 1) < 0 && errno == EINTR) {}
    }
    close(connection);
  }
  errno = error;
}

#define REPORTING(call, path, ...) \
  report("before", #call, path); \
  int result = ((__typeof__(&call)) dlsym(RTLD_NEXT, #call))(__VA_ARGS__); \
  report("after", #call, path); \
  return result

int rename(const char *from, const char *to) { REPORTING(rename, to, from, to); }
int link(const char *from, const char *to) { REPORTING(link, to, from, to); }
int unlink(const char *path) { REPORTING(unlink, path, path); }
int rmdir(const char *path) { REPORTING(rmdir, path, path); }

int fsync(int file) {
  char path[32];
  sprintf(path, "/proc/self/fd/%d", file);
  REPORTING(fsync, path, file);
}
