/* CPU ms to copy 16 MiB in TLS records, on 32 cores at once: from memory, and within the cache. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
int main(void) {
    int last = 1;
    for (int i = 0; i < 5; i++) last &= fork() > 0;
    char *cold = aligned_alloc(4096, 33 << 20), *queue = aligned_alloc(4096, 1 << 19), *record = aligned_alloc(4096, 1 << 15);
    memset(cold, 1, 33 << 20);
    for (int kind = 0; kind < 3; kind++) {
        clock_t began = clock();
        for (int i = 0; i < 100 * 1024; i++) {
            char *slot = queue + i % 16 * 16406;
            memcpy(kind == 1 ? slot : record + 3 + 5 * !kind, kind == 1 ? record + 3 : kind ? slot : cold + 1024 + i % 2048 * 16384, 16384);
        }
        if (last) printf("%.2f ", (clock() - began) / 1e5);
    }
    while (wait(0) > 0);
}
