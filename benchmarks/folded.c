/* The stand-in's bottom, and the matrix that reads its patches, without the maps between the two.
 *
 * Pictures are 132 x 132 with their padding. A code has `kept` values, which is a multiple of 32.
 * The matrix is side x side x 32 x `kept`. See folded.py. */

#include <math.h>
#include <string.h>

enum { WIDE = 132, MAPS = 64, CHANNELS = 32, TAPS = 5, ROWS = 8, CHUNK = 64 };

typedef float Lanes __attribute__((vector_size(64), aligned(4)));
typedef int Mask __attribute__((vector_size(64), aligned(4)));
typedef Lanes Row[2];
#define INLINE static inline __attribute__((always_inline))
#define EACH(rows) _Pragma("GCC unroll 16") for (int n = 0, r = 0, h = 0; n < 2 * (rows); n++, r = n / 2, h = n % 2)
#define HALF(at) ((Lanes *)(at))[h]

/* sums[r] += a[r * across + k * along] * b[k * next], for each k below `count` */
INLINE void add_products(Row *sums, int rows, const float *a, long across, long along,
                         const float *b, long next, int count) {
    for (int k = 0; k < count; k++, a += along, b += next)
        EACH(rows) sums[r][h] += a[r * across] * HALF(b);
}

/* to += a b, for eight rows and 32 columns of a matrix whose rows are `wide` */
INLINE void add_block(float *to, long wide, const float *a, long across, long along,
                      const float *b, int count) {
    Row sums[ROWS];
    EACH(ROWS) sums[r][h] = HALF(to + r * wide);
    add_products(sums, ROWS, a, across, along, b, wide, count);
    EACH(ROWS) HALF(to + r * wide) = sums[r][h];
}

/* The first pixel under one place of a patch. Patches are counted through all the studies. */
INLINE const float *corner(const float *pictures, int side, int patch, int place) {
    int count = MAPS / side, study = patch / (count * count);
    int y = patch / count % count * side + place / side, x = patch % count * side + place % side;
    return pictures + (study * WIDE + 2 * y) * WIDE + 2 * x;
}

/* The activations at one place of a chunk's patches. The filters' last row is their bias. */
INLINE void activate(Row *maps, const float *pictures, const float *filters, int side, int first,
                     int place) {
    for (int p = 0; p < CHUNK; p += ROWS) {
        const float *pixels = corner(pictures, side, first + p, place);
        Row sums[ROWS];
        EACH(ROWS) sums[r][h] = HALF(filters + TAPS * TAPS * CHANNELS);
        for (int y = 0; y < TAPS; y++)
            add_products(sums, ROWS, pixels + y * WIDE, 2 * side, 1, filters + y * TAPS * CHANNELS,
                         CHANNELS, TAPS);
        EACH(ROWS) maps[p + r][h] = (Lanes)((Mask)sums[r][h] & (sums[r][h] > 0));
    }
}

INLINE void forward_of(int side, int kept, int patches, const float *pictures,
                       const float *filters, const float *matrix, float *codes) {
    Row maps[CHUNK] __attribute__((aligned(64)));
    for (int first = 0; first < patches; first += CHUNK) {
        memset(codes + first * kept, 0, CHUNK * kept * sizeof *codes);
        for (int place = 0; place < side * side; place++) {
            activate(maps, pictures, filters, side, first, place);
            for (int k = 0; k < kept; k += 32)
                for (int p = 0; p < CHUNK; p += ROWS)
                    add_block(codes + (first + p) * kept + k, kept, (float *)maps[p], CHANNELS, 1,
                              matrix + place * CHANNELS * kept + k, CHANNELS);
        }
    }
}

/* `turned` is side x side x `kept` x 32. Both gradients are added to. */
INLINE void backward_of(int side, int kept, int patches, const float *pictures,
                        const float *filters, const float *turned, const float *pulls,
                        float *of_filters, float *of_matrix) {
    Row maps[CHUNK] __attribute__((aligned(64)));
    for (int first = 0; first < patches; first += CHUNK, pulls += CHUNK * kept)
        for (int place = 0; place < side * side; place++) {
            activate(maps, pictures, filters, side, first, place);
            for (int k = 0; k < kept; k += 32)
                for (int c = 0; c < CHANNELS; c += ROWS)
                    add_block(of_matrix + (place * CHANNELS + c) * kept + k, kept,
                              (float *)maps + c, 1, CHANNELS, pulls + k, CHUNK);
            Row of_bias = {0};
            for (int p = 0; p < CHUNK; p += ROWS) {
                Row sums[ROWS] = {0};
                add_products(sums, ROWS, pulls + p * kept, kept, 1,
                             turned + place * kept * CHANNELS, CHANNELS, kept);
                EACH(ROWS)
                of_bias[h] += maps[p + r][h] = (Lanes)((Mask)sums[r][h] & (maps[p + r][h] > 0));
            }
            EACH(1) HALF(of_filters + TAPS * TAPS * CHANNELS) += of_bias[h];
            for (int y = 0; y < TAPS; y++) {
                Row sums[TAPS] = {0};
                for (int p = 0; p < CHUNK; p += ROWS)
                    add_products(sums, TAPS, corner(pictures, side, first + p, place) + y * WIDE, 1,
                                 2 * side, (float *)maps[p], CHANNELS, ROWS);
                EACH(TAPS) HALF(of_filters + (y * TAPS + r) * CHANNELS) += sums[r][h];
            }
        }
}

void forward(int patches, const float *pictures, const float *filters, const float *matrix,
             float *codes) {
    forward_of(SIDE, KEPT, patches, pictures, filters, matrix, codes);
}

void backward(int patches, const float *pictures, const float *filters, const float *turned,
              const float *pulls, float *of_filters, float *of_matrix) {
    backward_of(SIDE, KEPT, patches, pictures, filters, turned, pulls, of_filters, of_matrix);
}

/* What int8 leaves of each row of codes. */
void round_rows(int patches, float *codes) {
    enum { LENGTH = MAPS / SIDE * KEPT };
    for (float *row = codes; row < codes + patches * KEPT; row += LENGTH) {
        float most = 1e-30f;
        for (int n = 0; n < LENGTH; n++) most = fmaxf(most, fabsf(row[n]));
        for (int n = 0; n < LENGTH; n++) row[n] = rintf(row[n] * (127 / most)) * (most / 127);
    }
}
