/* Preloaded into a machine's program. A sync first sleeps for one millisecond for each byte of the file that SYNC_DELAY names. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int sync_slowly(long call, int descriptor) {
  struct stat delay;
  if (stat(getenv("SYNC_DELAY"), &delay) == 0 && delay.st_size > 0) {
    struct timespec rest = {.tv_sec = delay.st_size / 1000, .tv_nsec = delay.st_size % 1000 * 1000000};
    while (nanosleep(&rest, &rest) != 0) continue;
  }
  return syscall(call, descriptor);
}

int fsync(int descriptor) { return sync_slowly(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_slowly(SYS_fdatasync, descriptor); }
