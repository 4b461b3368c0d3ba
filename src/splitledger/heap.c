/* Gives large blocks a heap of their own, in which small ones cannot split the holes they leave.
 *
 * It is preloaded (see heap.py), and hands all that is small to glibc. A block takes the lowest gap
 * that fits, and no page is ever handed back. So a step finds its pages already there, and the
 * process holds little more than the most that it has needed at once.
 */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdint.h>
#include <string.h>
#include <sys/mman.h>

#define LARGE_BYTES ((size_t)4 << 20) /* as in heap.py */
#define HUGE_PAGE_BYTES ((size_t)2 << 20)
#define HEAP_BYTES ((size_t)1 << 38) /* of addresses, which cost nothing until they are used */
#define MOST_BLOCKS (HEAP_BYTES / LARGE_BYTES)
/* Added to every block, so that a tensor and a buffer with room to align it fit the same gaps. */
#define SLACK_BYTES ((size_t)64)
#define PAGE_BYTES ((size_t)4096)

void *__libc_malloc(size_t size);
void *__libc_memalign(size_t alignment, size_t size);
void *__libc_realloc(void *block, size_t size);
void __libc_free(void *block);

static struct block {
    size_t start, end;
} blocks[MOST_BLOCKS]; /* in order */
static size_t count, usable_bytes;
static char *heap;
static size_t (*usable_in_glibc)(void *);
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static size_t rounded_up(size_t size, size_t unit) { return (size + unit - 1) / unit * unit; }
static void lock(void) { pthread_mutex_lock(&mutex); }
static void unlock(void) { pthread_mutex_unlock(&mutex); }
static int is_ours(void *block) { return heap && (uintptr_t)block - (uintptr_t)heap < HEAP_BYTES; }

__attribute__((constructor)) static void reserve(void) {
    char *at = mmap(0, HEAP_BYTES + HUGE_PAGE_BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (at == MAP_FAILED) return;
    heap = (char *)rounded_up((uintptr_t)at, HUGE_PAGE_BYTES);
    madvise(heap, HEAP_BYTES, MADV_HUGEPAGE);
    pthread_atfork(lock, unlock, unlock);
}

/* The kernel counts these pages from now on, and may refuse them as it would refuse glibc. */
static int make_usable(size_t end) {
    if (end <= usable_bytes) return 1;
    end = rounded_up(end, HUGE_PAGE_BYTES);
    if (end > HEAP_BYTES) return 0;
    if (mprotect(heap + usable_bytes, end - usable_bytes, PROT_READ | PROT_WRITE)) return 0;
    usable_bytes = end;
    return 1;
}

/* Nothing, if the block is left to glibc. */
static void *take(size_t size) {
    if (!heap || size < LARGE_BYTES || size > HEAP_BYTES) return NULL;
    size = rounded_up(size + SLACK_BYTES, PAGE_BYTES);
    lock();
    size_t place = 0, start = 0;
    while (place < count && blocks[place].start - start < size) start = blocks[place++].end;
    int fits = make_usable(start + size);
    if (fits) {
        memmove(blocks + place + 1, blocks + place, (count++ - place) * sizeof *blocks);
        blocks[place] = (struct block){start, start + size};
    }
    unlock();
    return fits ? heap + start : NULL;
}

static size_t place_of(void *block) {
    size_t place = 0;
    while (place < count && heap + blocks[place].start != block) place++;
    if (place == count) __builtin_trap(); /* it has been freed already */
    return place;
}

void *malloc(size_t size) {
    void *block = take(size);
    return block ? block : __libc_malloc(size);
}

int posix_memalign(void **found, size_t alignment, size_t size) {
    if (alignment < sizeof(void *) || alignment & (alignment - 1)) return EINVAL;
    void *block = alignment <= PAGE_BYTES ? take(size) : NULL;
    if (!block && !(block = __libc_memalign(alignment, size))) return ENOMEM;
    *found = block;
    return 0;
}

void free(void *block) {
    if (!is_ours(block)) return __libc_free(block);
    lock();
    size_t place = place_of(block);
    memmove(blocks + place, blocks + place + 1, (--count - place) * sizeof *blocks);
    unlock();
}

/* Some builds of SQLite ask. glibc would read a header that our blocks do not have. */
size_t malloc_usable_size(void *block) {
    if (!usable_in_glibc) usable_in_glibc = dlsym(RTLD_NEXT, "malloc_usable_size");
    if (!is_ours(block)) return usable_in_glibc(block);
    lock();
    struct block found = blocks[place_of(block)];
    unlock();
    return found.end - found.start;
}

void *realloc(void *block, size_t size) {
    if (!is_ours(block)) return __libc_realloc(block, size);
    size_t had = malloc_usable_size(block);
    void *moved = malloc(size);
    if (!moved) return NULL;
    memcpy(moved, block, size < had ? size : had);
    free(block);
    return moved;
}
