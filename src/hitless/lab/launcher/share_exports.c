// Preloaded into nbdkit. Its ondemand plugin locks an export to one client, and the option that
// turns this off (share=true) is newer than Debian 12's version 1.32. A migration needs a second
// connection, as a SAN allows; the cloud itself ensures that only one of them writes.
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>

int fcntl(int descriptor, int command, ...) {
    va_list arguments;
    va_start(arguments, command);
    void *argument = va_arg(arguments, void *);
    va_end(arguments);
    if (command == F_OFD_SETLK) return 0;
    int (*call_next)(int, int, ...) = dlsym(RTLD_NEXT, "fcntl");
    return call_next(descriptor, command, argument);
}

int fcntl64(int descriptor, int command, ...) __attribute__((alias("fcntl")));
