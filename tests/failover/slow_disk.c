// Preloaded: each sync first sleeps for the milliseconds in the file DELAY_FILE.
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <unistd.h>

static void delay(void) {
    int64_t delay_ms = 0;
    int descriptor = open(DELAY_FILE, O_RDONLY | O_CLOEXEC);
    if (read(descriptor, &delay_ms, sizeof delay_ms) > 0 && delay_ms) usleep(delay_ms * 1000);
    close(descriptor);
}

#define WRAP(name) int name(int descriptor) { \
    delay(); return ((int (*)(int))dlsym(RTLD_NEXT, #name))(descriptor); }
WRAP(fsync)
WRAP(fdatasync)
